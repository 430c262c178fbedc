"""The upgrade from the last release, as the changelog describes it."""

import random
import signal
import time
from pathlib import Path

from fleet import Fleet
from ledger import NEVER, Town
from scenes import at_once, everyone_reads, reboot


def start_upgraded(fleet: Fleet, new: Path) -> None:
    fleet.binary = new
    fleet.start(fleet.nodes)
    fleet.settle()
    fleet.must("check")


def upgrade(town: Town, new: Path) -> None:
    """With waiting mail, queued mail, files and groups."""
    fleet, old = town.fleet, town.fleet.binary
    fleet.found()
    ann, bob, cat, dan, eve = town.people("ann bob cat dan eve")
    ann.create("team", bob, cat, dan, eve)
    eve.create("orphan", bob, cat)
    at_once(*(person.catch_up for person in (ann, bob, cat, dan, eve)))
    backup = ann.copied()
    for _ in range(3):
        bob.deliver("team")
        ann.deliver(cat)
    bob.catch_up()
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    bob.catch_up()
    bob.deliver("team")
    bob.deliver("orphan")
    photos = [random.Random(seed).randbytes(700_000) for seed in (1, 2)]
    (fleet.root / "photo").write_bytes(photos[0])
    ann.must("send", cat.address, "waiting", "--file", "photo", "--wait")
    fleet.stop(fleet.nodes, signal.SIGTERM)
    (fleet.root / "photo").write_bytes(photos[1])
    ann.must("send", cat.address, "queued", "--file", "photo", "--timeout", 0)
    anns, bobs = [ann.send(cat, 0), ann.send("team", 0)], [bob.send("team", 0), bob.send(cat, 0)]
    # She has not heard of the removal.
    cats = [cat.send("team", 0)]
    # Its admin never returns.
    stranded = bob.send("orphan", 0)

    start_upgraded(fleet, new)
    fleet.binary = old
    town.expect(cat.fetch(3).code, "the released client is turned away")
    town.expect(cat.run("drop", "--timeout", 3).code, "the released client drops nothing")
    fleet.binary = new
    bob.flush(stranded, *bobs)
    fleet.binary = old
    for command in ("status", "repair"):
        answer = bob.run(command)
        town.expect(answer.code, "the released program leaves a new store alone", answer.said)
    fleet.binary = new
    ann.flush(*anns)
    backup.flush()
    cat.flush(*cats)
    town.expect(dan.send("team", 5).saved == NEVER, "a removed member stays out")

    backup.deliver("team")
    newcomer = town.people("new")[0]
    newcomer.deliver(cat)
    cat.deliver(newcomer)
    twin = cat.restored()
    everyone_reads(ann, backup, bob, cat, dan, twin, newcomer)
    for device in (cat, twin):
        files = [path.read_bytes() for path in (device.path / "downloads").glob("*")]
        town.expect(sorted(files) == sorted(photos), "waiting and queued files arrive", device.name)
    for device in (ann, backup, bob, cat):
        town.expect(len(device.members("team")) == 4, "devices agree", device.members("team"))


def rough_upgrade(town: Town, new: Path) -> None:
    """With changes queued, an admin's old backup first, and crashes in the middle."""
    fleet, old = town.fleet, town.fleet.binary
    fleet.found()
    ann, bob, cat, dan, eve, fay, gus = town.people("ann bob cat dan eve fay gus")
    ann.create("team", bob, cat, dan, eve, fay)
    ann.create("site", bob, cat, dan)
    at_once(*(person.catch_up for person in (ann, bob, cat, dan, eve, fay)))
    backup = ann.copied()
    # His copy cannot know that this was saved.
    twice = bob.send("team", 0)
    bobs_copy = bob.copied()
    bob.flush(twice)
    town.expect(ann.remove("site", dan), "a removal is confirmed")
    cat.catch_up()
    cat.deliver("site")
    for _ in range(50):
        ann.deliver(cat)
    fleet.stop(fleet.nodes)
    ann.must("group", "remove", "team", eve.address, "--timeout", 0)
    ann.must("group", "add", "team", gus.address, "--timeout", 0)
    ann.must("group", "create", "fresh", bob.address, "--timeout", 0)
    fay.must("group", "leave", "team", "--timeout", 0)
    after_removal, first = ann.send("team", 0), ann.send("fresh", 0)
    town.ledger.removals["team", "eve"] = after_removal.written - 0.001
    for person in (eve, fay):
        person.boxes.discard("team")

    fleet.binary = new
    for seconds in (0.05, 0.1, 0.2, 0.4, 0.8):
        reboot(fleet.nodes)
        fleet.start(fleet.nodes)
        time.sleep(seconds)
        fleet.stop(fleet.nodes)
    start_upgraded(fleet, new)
    # One machine still has the released program.
    straggler = fleet.of("storage")[0]
    fleet.stop([straggler], signal.SIGTERM)
    Fleet(old, fleet.root, fleet.runtime, fleet.record).start([straggler])
    letter = bob.send(cat)
    town.expect(letter.saved < NEVER, "a released node stops no other")
    time.sleep(2)
    if straggler.process:
        straggler.process.kill()
        straggler.process.wait()
    fleet.start([straggler])
    fleet.settle()

    backup.flush()
    backup.deliver("site")
    cat.deliver("site")
    dan.catch_up()
    ann.flush(after_removal, first)
    bob.boxes.add("fresh")
    at_once(fay.flush, bobs_copy.flush, gus.catch_up)
    ann.flush()
    newest = cat.deliver("team")
    everyone_reads(ann, backup, bob, cat, dan, eve, fay, gus)
    town.expect(gus.has(newest) and not fay.has(newest), "queued changes are carried out")
    for device in (ann, backup, cat):
        listed = device.members("team")
        town.expect(listed == ["ann*", "bob", "cat", "dan", "gus"], "devices agree", listed)


STORIES = [upgrade, rough_upgrade]
