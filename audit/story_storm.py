"""Mail, posts and changes to groups, while faults pile up on the nodes."""

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from fleet import Fleet, Node
from ledger import NEVER, Letter, Person, Town
from record import now
from scenes import at_once, back_up, everyone_reads, reboot, roll_back, wipe
from wires import both_ways, dropping, one_way

ROUNDS = 5
FAULTS = ["kill", "term", "pause", "cut", "deaf", "reboot"]
DISK_FAULTS = ["old", "empty"]


@contextmanager
def fault(fleet: Fleet, node: Node, kind: str) -> Iterator[None]:
    others = [other.machine for other in fleet.nodes if other is not node]
    if kind == "pause":
        node.signal(signal.SIGSTOP)
        yield
        node.signal(signal.SIGCONT)
    elif kind in ("cut", "deaf"):
        with dropping((both_ways if kind == "cut" else one_way)(others, [node.machine])):
            yield
    else:
        fleet.stop([node], signal.SIGTERM if kind == "term" else signal.SIGKILL)
        if kind == "reboot":
            reboot([node])
        elif kind == "old":
            roll_back(fleet, [node], "storm")
        elif kind == "empty":
            wipe([node])
        yield
        fleet.start([node])


def one_round(fleet: Fleet, draw: random.Random, meanwhile: Callable[[], object]) -> None:
    """Up to four members suffer at once, two of them with bad disks, and so do other nodes."""
    members = draw.sample(fleet.of("storage"), draw.randint(2, 4))
    kinds = draw.choices(FAULTS + DISK_FAULTS * 3, k=2) + draw.choices(FAULTS, k=2)
    plan = list(zip(members, kinds, strict=False))
    plan += [(draw.choice(fleet.of(role)), draw.choice(FAULTS)) for role in ("relay", "directory")]
    draw.shuffle(plan)
    print(f"{now():6.1f} s ", *(f"{kind} {node.folder.name}," for node, kind in plan), flush=True)
    change = threading.Timer(draw.uniform(0, 4), meanwhile)
    change.start()
    with ExitStack() as faults:
        for node, kind in plan:
            faults.enter_context(fault(fleet, node, kind))
            time.sleep(draw.uniform(0, 1.2))
        time.sleep(draw.uniform(1, 4))
    change.join()
    fleet.settle()
    if draw.random() < 0.4:
        back_up(fleet, fleet.of("storage"), "storm")


def storm(town: Town, draw: random.Random) -> None:
    fleet, stopping = town.fleet, threading.Event()
    ann, bob, cat, dan, *doomed = people = town.people("ann bob cat dan x1 x2 x3 x4 x5")
    ann.create("team", *people[1:])
    ann.change("admin", "add", "team", bob)
    at_once(*(person.catch_up for person in people))
    back_up(fleet, fleet.of("storage"), "storm")
    admins, written = [ann, bob, ann.copied(), bob.restored()], dict[Person, list[Letter]]()
    admins[-1].catch_up()

    def work(person: Person, own: random.Random) -> None:
        while not stopping.wait(own.uniform(0.1, 0.8)):
            if own.random() < 0.4:
                person.fetch(3)
                continue
            others = [other for other in (ann, bob, cat, dan) if other is not person]
            letter = person.send("team" if own.random() < 0.6 else own.choice(others), 3)
            written.setdefault(person, []).append(letter)
            if letter.saved == NEVER and own.random() < 0.5:
                withdraw(person, letter)

    def remove(victim: Person, pair: list[Person]) -> None:
        at_once(*(partial(admin.remove, "team", victim, 8) for admin in pair))

    threads = [
        threading.Thread(target=work, args=(p, random.Random(draw.random()))) for p in people
    ]
    for thread in threads:
        thread.start()
    try:
        for victim in doomed[:ROUNDS]:
            one_round(fleet, draw, partial(remove, victim, draw.sample(admins, 2)))
    finally:
        stopping.set()
        for thread in threads:
            thread.join()
    for person in (*admins, cat, dan):
        person.flush(*(each for each in written.get(person, ()) if not each.withdrawn))
    readers = [*admins, cat, dan, cat.restored(), dan.restored()]
    everyone_reads(*readers)
    at_once(*(victim.restored().fetch for victim in doomed))
    for reader in readers:
        members = reader.members("team")
        town.expect(
            members == ["ann*", "bob*", "cat", "dan"], "devices agree", (reader.name, members)
        )
    for node in fleet.nodes:
        fleet.search_running(node)


def withdraw(person: Person, letter: Letter) -> None:
    """A message that is cancelled with no warning must never arrive."""
    for line in person.run("outbox").lines:
        if line.get("id") == letter.label and person.run("cancel", line["row"]).code == 0:
            letter.given_up = True
            to = line["group"] or line["to"]
            for kept in person.run("history", to, "--limit", 5).lines:
                if kept.get("id") == letter.label and kept["state"] == "cancelled":
                    letter.withdrawn = kept["reason"] is None


STORIES = [storm]
