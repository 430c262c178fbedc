"""Changes to groups that wait, are overtaken and are asked about, while nodes fail."""

import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from ledger import NEVER, Person, Town
from scenes import at_once, back_up, everyone_reads
from story_groups import agree
from story_storm import DISK_FAULTS, FAULTS, fault


@contextmanager
def two_members_failing(town: Town, draw: random.Random) -> Iterator[None]:
    with ExitStack() as faults:
        for node in draw.sample(town.fleet.of("storage"), 2):
            faults.enter_context(fault(town.fleet, node, draw.choice(FAULTS + DISK_FAULTS)))
        yield
    town.fleet.settle()


def expect_question(person: Person) -> None:
    """It is asked for as long as it is not answered."""
    town = person.town
    for _ in range(2):
        answer = person.run("sync")
        town.expect(answer.code == 3, "sync says that a change is held", answer)
    status, outbox = person.must("status").lines[0], person.must("outbox").lines
    is_listed = status["held"] and any(line.get("held") for line in outbox)
    town.expect(is_listed, "a held change is listed", (person.name, status, outbox))


def held_changes(town: Town, draw: random.Random) -> None:
    ann, bob, cat, dan, eve, fay = people = town.people("ann bob cat dan eve fay")
    ann.create("team", bob, cat, dan, eve)
    ann.change("admin", "add", "team", bob)
    everyone_reads(*people)
    back_up(town.fleet, town.fleet.of("storage"), "storm")

    # An addition that waited must not undo a removal that its author never saw.
    ann.must("group", "add", "team", fay.address, "--timeout", 0)
    backup = ann.copied()
    with two_members_failing(town, draw):
        bob.change("add", "team", fay)
        fay.catch_up()
        town.expect(bob.remove("team", fay), "a removal is confirmed")
        expect_question(ann)
        ann.deliver("team")
    expect_question(backup)
    for device in (ann, backup):
        device.change("cancel", "team")
        device.flush()
    cat.deliver("team")
    everyone_reads(*people, backup)
    agree(town, "team", "ann* bob* cat dan eve", ann, backup, bob, cat)

    # A post behind a removal that fails is held.
    ann.must("group", "remove", "team", eve.address, "--timeout", 0)
    behind = ann.send("team", 0)
    with two_members_failing(town, draw):
        bob.change("admin", "remove", "team", ann)
        expect_question(ann)
        later = ann.send("team", 5)
    expect_question(ann)
    everyone_reads(bob, eve)
    is_held = later.saved == NEVER and not (eve.has(behind) or eve.has(later))
    town.expect(is_held, "posts wait behind a removal that failed")
    # Once she is an admin again, she confirms it.
    bob.change("admin", "add", "team", ann)
    ann.run("sync")
    eve.boxes.discard("team")
    town.ledger.removals["team", "eve"] = behind.written - 0.001
    with two_members_failing(town, draw):
        ann.change("confirm", "team")
        ann.flush(behind, later)
    everyone_reads(*people, eve.restored())
    agree(town, "team", "ann* bob* cat dan", ann, bob, cat, dan)

    # Two admins leave unaware of each other, and that closes nothing.
    for admin in (ann, bob):
        admin.must("group", "leave", "team", "--timeout", 0)
        admin.boxes.discard("team")
    with two_members_failing(town, draw):
        for _ in range(2):
            at_once(lambda: ann.run("sync"), lambda: bob.run("sync"))
    cat.deliver("team")
    everyone_reads(cat, dan)
    members = cat.members("team")
    staying = [admin for admin in (ann, bob) if f"{admin.name}*" in members]
    town.expect(len(staying) == 1, "one admin is left", members)
    for admin in staying:
        expect_question(admin)


STORIES = [held_changes]
