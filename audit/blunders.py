"""What the clumsy operator does. Only a round's victims are harmed; anything may be stopped."""

import random
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM

from estate import Estate, Identity, is_running, say
from fleet import Node
from wires import both_ways, dropping

Blunder = Callable[["Operator"], None]
WEIGHTS: dict[str, int] = {}
# Parts of a folder whose loss a running node must notice by itself, if it keeps a log.
WHOLE_PARTS = (".", "data")


def blunder(weight: int) -> Callable[[Blunder], Blunder]:
    def register(method: Blunder) -> Blunder:
        WEIGHTS[method.__name__] = weight
        return method

    return register


class Operator:
    def __init__(self, estate: Estate, seed: int, allowed: list[str]) -> None:
        self.estate, self.allowed = estate, allowed
        self.draw = random.Random(seed)
        self.victims: list[Identity] = []
        self.old_folders: list[Path] = []
        self.pool = ThreadPoolExecutor(8)
        self.commands: list[Future[object]] = []

    def begin_round(self) -> None:
        """Chooses two storage nodes, and perhaps one of each other role."""
        estate, draw = self.estate, self.draw
        self.victims = draw.sample(estate.having("storage"), 2)
        for role in ("directory", "relay"):
            self.victims += draw.sample(estate.having(role), draw.choice([0, 0, 1]))
        say(f"victims: {', '.join(f'{v.name} {v.home.folder.name}' for v in self.victims)}")
        for identity in estate.identities:
            self.back_up(identity)
        self.old_folders.append(estate.shelf("operator"))
        for name in ("operator.key", "network.toml"):
            estate.copy(estate.root / name, self.old_folders[-1] / name)

    def blunder_about(self, count: int) -> None:
        for name in self.draw.choices(self.allowed, [WEIGHTS[n] for n in self.allowed], k=count):
            time.sleep(self.draw.uniform(0, 0.8))
            getattr(self, name)()

    def finish_commands(self) -> None:
        while self.commands:
            self.commands.pop().result()

    def chance(self, odds: float) -> bool:
        return self.draw.random() < odds

    def victim(self) -> Identity:
        victim = self.draw.choice(self.victims)
        victim.harmed = True
        return victim

    def back_up(self, identity: Identity) -> None:
        identity.backups.append(self.estate.shelf(identity.home.folder.name))
        self.estate.copy(identity.home.folder, identity.backups[-1])

    def part_of(self, folder: Path) -> str:
        usual = self.draw.choice([*WHOLE_PARTS, "data", "data", "data/groups", "keys"])
        found = sorted(str(path.relative_to(folder)) for path in folder.rglob("*"))
        # As likely to be near the top as deep down.
        depth = self.draw.randrange(4)
        level = [part for part in found if min(part.count("/"), 3) == depth] or [usual]
        return self.draw.choice([usual, level[int(self.draw.random() * len(level))]])

    def halt(self, sites: list[Node]) -> None:
        how = self.draw.choice([SIGTERM, SIGKILL])
        say(f"{how.name} to {', '.join(site.folder.name for site in sites)}")
        self.estate.stop(sites, how)

    def resume(self, sites: list[Node]) -> None:
        """By hand or as a unit, which have different runtime folders, and perhaps after a reboot."""
        for site in (site for site in sites if not is_running(site)):
            how = self.draw.choice(["as before", "as before", "after a reboot", "the other way"])
            say(f"start {site.folder.name} {how}")
            if how == "after a reboot":
                self.estate.stop([s for s in self.estate.nodes if s.runtime == site.runtime])
                self.estate.forget_memory(site)
            elif how == "the other way":
                self.estate.under_systemd ^= {site}
            self.estate.start([site])

    def tamper(self, victims: list[Identity], part: str, change: Callable[[], None]) -> None:
        """Makes a change with the nodes running, or stopped for it, or stopped just after."""
        sites = [victim.home for victim in victims]
        when = self.draw.choice(["running", "stopped", "stopped", "then stopped"])
        if when == "stopped":
            self.halt(sites)
        change()
        if when == "then stopped":
            self.halt(sites)
        for victim in victims:
            must_notice = part in WHOLE_PARTS and victim.role != "relay"
            victim.needs_restart |= is_running(victim.home) and not must_notice
        if self.chance(0.8):
            self.resume(sites)

    def put(self, source: Path, victim: Identity, part: str) -> None:
        in_place = self.chance(0.3)
        victim.needs_restart |= in_place

        def change() -> None:
            how = "over" if in_place else "in place of"
            say(f"copy {source.name}/{part} {how} that of {victim.home.folder.name}")
            if not in_place:
                self.estate.delete(victim.home.folder / part)
            self.estate.copy(source / part, victim.home.folder / part)

        self.tamper([victim], part, change)

    def command(self, *words: object) -> None:
        """Runs beside whatever comes next, perhaps twice, perhaps from an old copy of the folder."""
        folder = self.draw.choice([self.estate.root, self.draw.choice(self.old_folders)])

        run = partial(self.estate.order, *words, folder=folder)
        self.commands += [self.pool.submit(run) for _ in range(self.draw.choice([1, 1, 2]))]

    @blunder(2)
    def take_backup(self) -> None:
        victim = self.draw.choice(self.victims)
        stopped = [victim.home] if self.chance(0.5) else []
        if stopped:
            self.halt(stopped)
        say(f"back up {victim.home.folder.name}")
        self.back_up(victim)
        self.resume(stopped)

    @blunder(4)
    def delete(self) -> None:
        victim = self.victim()
        part = self.part_of(victim.home.folder)

        def change() -> None:
            say(f"delete {victim.home.folder.name}/{part}")
            self.estate.delete(victim.home.folder / part)

        self.tamper([victim], part, change)

    @blunder(5)
    def restore(self) -> None:
        victim = self.victim()
        backup = self.draw.choice(victim.backups)
        self.put(backup, victim, self.part_of(backup))

    @blunder(2)
    def restore_anothers(self) -> None:
        """With the other's key it would be a copy of that node, which may be no victim."""
        victim = self.victim()
        others = [each for each in self.estate.identities + self.estate.former if each.backups]
        alike = [each for each in others if each.role == victim.role]
        backup = self.draw.choice(self.draw.choice(self.draw.choice([alike, others])).backups)
        part = self.part_of(backup)
        self.put(backup, victim, "data" if part in (".", "node.key") else part)

    @blunder(2)
    def restore_a_trials(self) -> None:
        victim = self.victim()
        role = f'role = "{victim.role}"'
        alike = [p for p in self.estate.trial.glob("*/node.toml") if role in p.read_text()]
        folder = self.draw.choice(sorted(alike)).parent
        part = self.part_of(folder)
        # Its settings name a network file outside the node's folder.
        self.put(folder, victim, "data" if part in (".", "node.toml") else part)

    @blunder(2)
    def swap(self) -> None:
        pair = self.draw.sample(self.victims, 2)
        part = self.part_of(pair[0].home.folder)
        one, other = (victim.home.folder / part for victim in pair)

        def change() -> None:
            say(f"swap {part} of {' and '.join(victim.home.folder.name for victim in pair)}")
            aside = self.estate.shelf("swapped")
            for source, target in ((one, aside), (other, one), (aside, other)):
                self.estate.delete(target)
                self.estate.move(source, target)

        for victim in pair:
            victim.harmed = True
        self.tamper(pair, part, change)

    @blunder(3)
    def start_a_copy(self) -> None:
        victim = self.victim()
        source = self.draw.choice([victim.home.folder, self.draw.choice(victim.backups)])
        site = self.estate.new_site(victim, source, same_machine=self.chance(0.4))
        where = "on the same machine" if site.machine is victim.home.machine else "elsewhere"
        say(f"start {site.folder.name}, a copy of {source.name} {where}")
        self.estate.start([site])
        if self.chance(0.2) and (card := self.estate.card(site)):
            self.command("network", "admit", card)

    @blunder(2)
    def move_to_a_new_machine(self) -> None:
        """The old folder and its runtime folder stay behind."""
        victim = self.victim()
        self.halt([victim.home])
        victim.home = self.estate.new_site(victim, victim.home.folder, same_machine=False)
        say(f"move to {victim.home.folder.name}")
        self.estate.start([victim.home])
        if card := self.estate.card(victim.home):
            self.command("network", "admit", card)

    @blunder(2)
    def start_an_old_folder(self) -> None:
        identity = self.draw.choice([self.victim(), *self.estate.former[-1:]])
        if identity.sites:
            site = self.draw.choice(identity.sites)
            if self.chance(0.5):
                self.halt([identity.home])
            say(f"start {site.folder.name}, untouched")
            self.estate.start([site])

    @blunder(1)
    def delete_runtime_folder(self) -> None:
        site = self.draw.choice(self.estate.identities).home
        say(f"delete the runtime folder of {site.folder.name}")
        self.estate.forget_memory(site)

    @blunder(4)
    def stop_some(self) -> None:
        role = self.draw.choice(["storage"] * 4 + ["directory", "relay"])
        sites = [identity.home for identity in self.estate.having(role)]
        chosen = self.draw.sample(sites, self.draw.choice([1, 2, 2, len(sites)]))
        if self.chance(0.15):
            say(f"pause {chosen[0].folder.name}")
            chosen[0].signal(SIGSTOP)
        else:
            self.halt(chosen)

    @blunder(2)
    def misconfigure_a_firewall(self) -> None:
        """For a few seconds some machines, copies' among them, lose the rest."""
        machines = list(dict.fromkeys(site.machine for site in self.estate.nodes))
        copies = [site.machine for victim in self.victims for site in victim.sites[1:]]
        storage = [identity.home.machine for identity in self.estate.having("storage")]
        these = [*self.draw.sample(storage, self.draw.choice([1, 2])), *copies[-1:]]
        those, seconds = [each for each in machines if each not in these], self.draw.uniform(1, 5)
        say(f"cut off {', '.join(each.addresses[0] for each in these)} for {seconds:.1f} s")

        def cut() -> None:
            with dropping(both_ways(these, those)):
                time.sleep(seconds)

        self.commands.append(self.pool.submit(cut))

    @blunder(4)
    def start_some(self) -> None:
        self.resume([each.home for each in self.estate.identities if self.chance(0.8)])

    @blunder(2)
    def leave_one_good_copy(self) -> None:
        """Mail is saved without two members, and then all that have it are harmed or stopped."""
        storage = [identity.home for identity in self.estate.having("storage")]
        self.resume(storage)
        good = [site for site in storage if all(site is not v.home for v in self.victims)]
        behind = self.draw.sample(good, 2)
        self.halt(behind)
        time.sleep(1)
        self.blunder_on_disks(1)
        time.sleep(1.5)
        self.halt([site for site in good if site not in behind])
        self.blunder_on_disks(2)
        self.resume(behind + [victim.home for victim in self.victims])
        time.sleep(3)

    def blunder_on_disks(self, count: int) -> None:
        wanted = ("restore", "start_a_copy", "move_to_a_new_machine", "start_an_old_folder")
        names = [name for name in wanted if name in self.allowed] or ["restore"]
        for name in self.draw.choices(names, k=count):
            getattr(self, name)()

    @blunder(2)
    def admit_old_cards(self) -> None:
        self.command("network", "admit", self.draw.choice(self.estate.card_files))

    @blunder(1)
    def declare_lost(self) -> None:
        victim = self.victim()
        if self.chance(0.7):
            self.halt([victim.home])
        self.command("node", "declare-lost", victim.name)

    @blunder(1)
    def lose_a_machine(self) -> None:
        victim = self.victim()
        say(f"{victim.name} is gone for good")
        self.estate.stop(victim.sites)
        victim.is_dead = True

    @blunder(1)
    def evict(self) -> None:
        self.command(
            "node", "evict", self.victim().name, *self.draw.choice([[], ["--yes"], ["--yes"]])
        )

    @blunder(1)
    def recover_needlessly(self) -> None:
        """Nothing is wrong that these would mend, so they must cost nothing."""
        site, cards = self.draw.choice(self.estate.nodes), self.draw.choice(self.estate.card_files)
        lines = ["new-history --yes", "start-over --yes", f"renumber {cards}"]
        lines += [f"find {site.address}", f"find {site.folder}"]
        self.command("network", *self.draw.choice(lines).split())

    @blunder(1)
    def replace_key(self) -> None:
        """Old copies of the operator's folder are useless from now on."""
        self.estate.order("network", "replace-key")

    @blunder(2)
    def retire(self) -> None:
        names = [each.name for each in self.draw.sample(self.estate.identities, 2)]
        self.command("node", "retire", *names[: self.draw.choice([1, 2])], "--no-wait")
        if self.chance(0.3):
            time.sleep(self.draw.random())
            self.command("node", "retire", names[0], "--cancel")

    @blunder(1)
    def accept_loss(self) -> None:
        group = self.draw.choice(["swarm1", "swarm1", "swarm2", "directory"])
        self.command("network", "accept-loss", group, *self.draw.choice([[], ["--yes"]]))

    @blunder(1)
    def set_up_again(self) -> None:
        site = self.draw.choice(self.estate.identities).home
        options = f"--role {site.role} --host {site.host} --address {site.address}"
        done = self.estate.command("node", "init", "--dir", site.folder, *options.split())
        say(f"node init in {site.folder.name}: {done.returncode}")
        self.command("network", "init", self.estate.card_files[0])

    @blunder(2)
    def run_something(self) -> None:
        name = self.draw.choice(self.estate.identities).name
        lines = [
            "network set --retention 1s",
            f"network set --replace-after {self.draw.randrange(20, 40)}m",
            f"network set --copy-bytes-per-second {self.draw.randrange(10**6, 10**8)}",
            "network pass rotate",
            "network pass revoke 2",
            "network invite",
            "network log",
            "network status",
            f"node ok-to-stop {name}",
            "check",
        ]
        self.command(*self.draw.choice(lines).split())
