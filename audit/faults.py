"""Episodes of trouble. Each starts on a settled network, and stays within what is promised."""

import json
import random
import shutil
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from episodes import episode
from fleet import DUTIES, Fleet, Node, wait_until
from privacy import public_key
from record import Spell, now
from workers import Crew, Device, Letter


class Faults:
    def __init__(self, fleet: Fleet, crew: Crew, seed: int) -> None:
        self.fleet, self.crew, self.record = fleet, crew, fleet.record
        self.draw = random.Random(seed)
        self.prober = Device(crew, "prober")
        # Nothing says when the scrub has found flipped bits, so a disk stays bad until it is wiped.
        self.damaged: list[Node] = []

    def letter(self) -> Letter:
        return self.crew.letter(self.draw, self.draw.choice(self.crew.readers).name)

    def expect_service(self, when: str) -> None:
        for _ in range(4):
            send = self.prober.send(self.letter(), 30)
            self.record.expect(send.code == 0, "available", f"{when}: {send}")

    def expect_newcomer(self, when: str) -> None:
        code = self.crew.guest("newcomer").fetch(30)
        self.record.expect(code == 0, "available", f"{when}: a new worker's fetch gave {code}")

    def send_and_withdraw(self, sender: Device) -> None:
        send = sender.send(self.letter(), 2)
        for line in sender.must("outbox").splitlines():
            sender.must("cancel", str(json.loads(line)["row"]))
        if send.code == 3:
            self.record.withdrawn.append(send.label)

    def count_copies(self) -> None:
        """Writes to a new mailbox, freezes the storage nodes, and looks for its key on disk."""
        owner = Device(self.crew, f"probe{len(self.record.copies)}")
        self.fleet.secrets.mailboxes.append(owner.address)
        send = self.prober.send(self.crew.letter(self.draw, owner.name), 30)
        self.record.expect(send.code == 0, "available", f"a probe: {send}")
        storage, key = self.fleet.of("storage"), public_key(owner.address)
        for node in storage:
            node.signal(SIGSTOP)
        copies = sum(
            any(key in path.read_bytes() for path in node.folder.glob("data/groups/*/*.segment"))
            for node in storage
        )
        for node in storage:
            node.signal(SIGCONT)
        if send.code == 0:
            self.record.copies.append(copies)

    def swarm(self) -> list[Node]:
        swarm = self.draw.choice(self.fleet.swarms())
        return self.draw.sample(swarm, len(swarm))

    def victims(self, swarm: list[Node]) -> list[Node]:
        """The two nodes whose disks may go bad now."""
        return list(dict.fromkeys(n for n in self.damaged + swarm if n in self.fleet.nodes))[:2]

    def back_up(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.signal(SIGSTOP)
            subprocess.run(["cp", "-a", "data", "old"], cwd=node.folder, check=True)
            node.signal(SIGCONT)

    def spoil(self, node: Node, how: str) -> None:
        """Gives a stopped node an `empty` disk, or its `old` one from `back_up`."""
        self.fleet.search_files(node)
        shutil.rmtree(node.folder / "data")
        if how == "old":
            (node.folder / "old").rename(node.folder / "data")
        else:
            shutil.rmtree(node.folder / "old", ignore_errors=True)
            self.damaged = [other for other in self.damaged if other is not node]

    def reboot(self, nodes: list[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.runtime, ignore_errors=True)
        self.fleet.start(nodes)

    @episode
    def two_members_down(self) -> None:
        paused, stopped, *_ = self.swarm()
        relay = self.draw.choice(self.fleet.of("relay"))
        paused.signal(SIGSTOP)
        self.fleet.stop([stopped, relay], self.draw.choice([SIGTERM, SIGKILL]))
        self.expect_service("with two members and a relay down")
        self.count_copies()
        time.sleep(3)
        paused.signal(SIGCONT)
        self.fleet.start([stopped, relay])

    @episode
    def below_three(self) -> None:
        """Leaves two storage nodes running in the whole network."""
        sender = Device(self.crew, f"refused{len(self.record.spells)}")
        twin, saved = sender.restore("twin"), self.letter()
        sender.send(saved, 30)
        spared = self.swarm()[:2]
        down = [node for node in self.fleet.of("storage") if node not in spared]
        paused = down[: self.draw.choice([0, 1, len(down)])]
        for node in paused:
            node.signal(SIGSTOP)
        self.fleet.stop(down[len(paused) :])
        began = now()
        twin.send(saved, 3)
        for _ in range(3):
            self.send_and_withdraw(sender)
        sender.fetch(2)
        self.record.spells.append(Spell("no-quorum", began, now()))
        for node in paused:
            node.signal(SIGCONT)
        self.fleet.start(down[len(paused) :])

    @episode
    def only_one_good_copy(self) -> None:
        """Mail is saved on a bare majority. Two of those forget it, and the rest return last."""
        swarm = self.swarm()
        victims = self.victims(swarm)
        others = [node for node in swarm if node not in victims]
        behind, witnesses = others[:2], others[2:]
        self.back_up(victims)
        self.fleet.stop(behind)
        self.expect_service("with two members down")
        time.sleep(2)
        self.fleet.stop(victims + witnesses)
        for node in victims:
            self.spoil(node, self.draw.choice(["old", "old", "empty"]))
        self.draw.choice([self.reboot, self.fleet.start])(victims + behind)
        time.sleep(5)
        self.fleet.start(witnesses)

    @episode
    def damaged_disks(self) -> None:
        self.damaged = self.victims(self.swarm())
        self.fleet.stop(self.damaged)
        for node in self.damaged:
            for path in sorted((node.folder / "data").rglob("*")):
                size = path.stat().st_size if path.is_file() else 0
                if size and self.draw.random() < 0.6:
                    with path.open("r+b") as file:
                        offset = file.seek(self.draw.randrange(size))
                        if self.draw.random() < 0.2:
                            file.truncate()
                        else:
                            flipped = file.read(1)[0] ^ 1 << self.draw.randrange(8)
                            file.seek(offset)
                            file.write(bytes([flipped]))
        self.draw.choice([self.reboot, self.fleet.start])(self.damaged)

    @episode
    def power_cut(self) -> None:
        """Every node reboots, with two bad disks in a swarm and one in the directory."""
        victims = [*self.victims(self.swarm()), self.draw.choice(self.fleet.of("directory"))]
        self.back_up(victims)
        time.sleep(3)
        self.fleet.stop(self.fleet.nodes)
        for node in victims:
            self.spoil(node, self.draw.choice(["old", "empty"]))
        for node in self.draw.sample(self.fleet.nodes, len(self.fleet.nodes)):
            self.reboot([node])
            time.sleep(self.draw.uniform(0, 0.3))
        self.expect_service("after a power cut")

    @episode
    def directory_down(self) -> None:
        """Restarts, elections and a refill need no directory."""
        swarm, directory = self.swarm(), self.fleet.of("directory")
        wiped = self.victims(swarm)[0]
        self.fleet.stop(directory)
        for node in (*swarm, *self.fleet.of("relay")):
            self.fleet.stop([node], self.draw.choice([SIGTERM, SIGKILL]))
            if node is wiped:
                self.spoil(node, "empty")
            self.fleet.start([node])
            time.sleep(0.4)
        self.expect_service("with the directory down")
        self.fleet.start(directory)

    @episode
    def grow_and_shrink(self) -> None:
        """Replaces every storage node, with crashes in mid-move. Two newcomers share a host."""
        old = self.fleet.of("storage")
        new = [self.fleet.create("storage") for _ in range(6)]
        self.fleet.enrol([*new, self.fleet.create("storage", new[0].host)], "admit")
        for _ in range(4):
            time.sleep(self.draw.uniform(0.3, 1))
            crashed = self.draw.sample(self.fleet.of("storage"), 3)
            self.fleet.stop(crashed)
            self.fleet.start(crashed)
        self.crew.remove_a_member()
        self.fleet.settle()
        self.expect_placement()
        self.retire(old, crash=new[:2])

    def retire(self, nodes: list[Node], crash: list[Node]) -> None:
        self.fleet.must("node", "retire", *map(self.fleet.name, nodes), "--no-wait")
        time.sleep(self.draw.uniform(1.4, 2))
        self.fleet.stop(crash)
        self.reboot(crash)
        for node in nodes:
            self.fleet.expect_retirement(node)

    def expect_placement(self) -> None:
        for swarm in self.fleet.swarms():
            hosts = [node.host for node in swarm]
            sound = 5 <= len(hosts) <= 7 and len(set(hosts)) == len(hosts)
            self.record.expect(sound, "placement", f"a swarm is on {hosts}")

    @episode
    def replace_relay_and_directory_node(self) -> None:
        new = [self.fleet.create(role) for role in ("relay", "directory")]
        self.fleet.enrol(new, "admit")
        self.fleet.settle()
        # The directory chooses the new relay's duty, and can spare only another with the same.
        alike = next(nodes for nodes in map(self.fleet.relays, DUTIES) if new[0] in nodes)
        kinds = (alike, self.fleet.of("directory"))
        old = [self.draw.choice([node for node in nodes if node not in new]) for nodes in kinds]
        self.fleet.search_running(old[0])
        self.retire(old, crash=[])

    @episode
    def lose_a_member(self) -> None:
        """A swarm loses power, and one member never returns."""
        swarm = self.swarm()
        lost = self.victims(swarm)[0]
        name = self.fleet.name(lost)
        self.fleet.stop(list({lost, *swarm}))
        self.fleet.forget(lost)
        self.reboot([node for node in swarm if node is not lost])
        self.fleet.enrol([self.fleet.create("storage")], "admit")
        wait_until(
            f"{name} to be declared lost",
            lambda: self.fleet.command("node", "declare-lost", name).returncode == 0,
        )
        self.expect_service("after declaring a member lost")
        self.fleet.settle()
        self.fleet.must("node", "retire", name)

    def every_disk_old(self) -> None:
        """More than is promised: saved mail really is lost, so the audit must fail."""
        storage = self.fleet.of("storage")
        self.back_up(storage)
        self.expect_service("before the rollback")
        self.fleet.stop(storage)
        for node in storage:
            self.spoil(node, "old")
        self.reboot(storage)
