"""Episodes that ask the operator's commands what is wrong, while the audit knows the answer."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from check import REPORT_SECONDS
from episodes import episode
from faults import Faults
from fleet import Node, wait_until
from outages import Fault, machines, paused
from record import Answer, now
from wires import both_ways, dropping

STATUS = ("network", "status")


class Verdicts:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.record = faults, faults.fleet, faults.record

    def ask(self, words: tuple[str, ...], seconds: float) -> None:
        """The last run begins after `seconds`, however long each takes."""
        began = now()
        deadline = began + seconds
        while began < deadline:
            began = now()
            done = self.fleet.command("--json", *words)
            rows = [json.loads(line) for line in done.stdout.splitlines()]
            verdict = next((row["verdict"] for row in rows if "verdict" in row), "")
            said = (done.returncode, verdict, done.stdout + done.stderr)
            self.record.answers.append(Answer(" ".join(words), began, now(), *said))
            time.sleep(0.1)

    def watch(self, *commands: tuple[str, ...]) -> None:
        """Runs each command over and over, from now until reports must have caught up."""
        with ThreadPoolExecutor(len(commands)) as pool:
            list(pool.map(partial(self.ask, seconds=REPORT_SECONDS + 1), commands))

    def swarm_name(self, member: Node) -> str:
        rows = self.fleet.ask("node", "list")
        return next(f"swarm{row['swarm']}" for row in rows if row["address"] == member.address)

    def status_after(self, crash: Callable[[list[Node]], Fault]) -> None:
        swarm = self.faults.swarm()
        spare = (len(swarm) - 1) // 2
        accept = ("network", "accept-loss", self.swarm_name(swarm[0]))
        stop = ("node", "ok-to-stop", self.fleet.name(swarm[-1]))
        for down, kinds, commands in (
            (1, ["quorum"], [STATUS, accept]),
            (spare, ["quorum", "no-spare"], [STATUS, accept, (*accept, "--yes"), stop]),
            (spare + 1, ["no-quorum"], [STATUS, stop]),
        ):
            with crash(swarm[:down]), self.record.spell(*kinds):
                self.watch(*commands)
            self.fleet.settle()
            self.faults.expect_service(f"after {down} crashes")

    @episode
    def status_after_kills(self) -> None:
        self.status_after(self.fleet.killed)

    @episode
    def status_after_pauses(self) -> None:
        self.status_after(paused)

    @episode
    def three_disks_gone(self) -> None:
        """The manual's last resort. The survivors were in every majority, so nothing may go."""
        swarm = self.faults.swarm()
        swarm.sort(key=lambda node: node not in self.faults.damaged)
        lost = swarm[: (len(swarm) + 1) // 2]
        group, names = self.swarm_name(swarm[0]), [self.fleet.name(node) for node in lost]
        self.fleet.stop(lost[:-1])
        self.faults.expect_service("on a bare majority")
        time.sleep(3)
        self.fleet.stop(lost[-1:])
        for node in lost:
            self.fleet.forget(node)
        with self.record.spell("no-quorum"):
            self.watch(STATUS)
        for name in names:
            self.fleet.must("node", "declare-lost", name)
        self.fleet.enrol([self.fleet.create("storage") for _ in lost], "admit")
        accept = ("network", "accept-loss", group)
        with self.record.spell("no-quorum"):
            self.watch(accept)
            self.faults.prober.send(self.faults.letter(), 3)
        wait_until("accept-loss", lambda: self.fleet.command(*accept, "--yes").returncode == 0)
        self.faults.expect_service("after accept-loss")
        self.faults.crew.vouch()
        self.fleet.settle()
        self.fleet.must("node", "retire", *names)

    @episode
    def one_relay_left(self) -> None:
        """A lone relay would be both guard and middle, so no mail may move."""
        sender = self.faults.crew.guest("stranded")
        sender.must("sync")
        with self.fleet.killed(self.fleet.of("relay")[1:]), self.record.spell("one-relay"):
            sender.send(self.faults.letter(), 10)
            self.watch(STATUS)
        self.faults.expect_service("once relays are back")

    @episode
    def directory_split(self) -> None:
        """The directory hears no storage node. Mail flows, and nobody is replaced for that."""
        before = self.fleet.swarms()
        directory, storage = (machines(self.fleet.of(role)) for role in ("directory", "storage"))
        self.fleet.must("network", "set", "--replace-after", "10s")
        with dropping(both_ways(directory, storage)):
            time.sleep(25)
            self.faults.expect_service("with the directory cut off")
            self.faults.expect_newcomer("with the directory cut off")
            lost = [row for row in self.fleet.ask("node", "list") if row["state"] != "active"]
            self.fleet.must("network", "set", "--replace-after", "30m")
        self.fleet.settle()
        kept = not lost and self.fleet.swarms() == before
        self.record.expect(kept, "placement", f"a directory that was cut off replaced {lost}")
