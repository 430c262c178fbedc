"""What a worker's own device must not lose or misreport."""

import random
import signal
from functools import partial

from ledger import NEVER, Person, Town
from scenes import add_swarm, at_once, everyone_reads, mount_disk


def send_file(town: Town, writer: Person, to: str, data: bytes) -> int:
    name = f"file-{writer.name}"
    (town.fleet.root / name).write_bytes(data)
    return writer.run("send", to, "--file", name, "--wait", "--timeout", 20).code


def small_device(town: Town, draw: random.Random) -> None:
    """Files arrive that the device has no room for."""
    (ann,), bob = town.people("ann"), Person(town, "bob")
    mount_disk(bob.path, "12m")
    bob.begin("init").must("contact", "add", "ann", ann.address)
    for size in (20_000_000, 4_000_000, 4_000_000, 4_000_000):
        town.expect(send_file(town, ann, bob.address, draw.randbytes(size)) == 0, "a file is saved")
        ann.deliver(bob)
        bob.catch_up()
    waiting = bob.must("history", "--waiting").lines
    town.expect(waiting, "a file waits")
    town.expect(bob.run("save", waiting[0]["row"]).code == 1, "a file with no room is not saved")
    bob.deliver(ann)
    bob.must("low-data", "on")
    bob.must("drop")
    ann.deliver(bob)
    everyone_reads(ann, bob)
    twin = bob.restored()
    twin.must("contact", "add", "ann", ann.address)
    twin.catch_up()
    town.expect(len(list(twin.path.glob("downloads/*"))) == 4, "drop spares files that wait")
    bob.must("delete", "--conversation", "ann")
    town.expect(not bob.must("history", "ann").lines, "delete removes a conversation")
    bob.catch_up()


def dead_swarm(town: Town, draw: random.Random) -> None:
    """Files and posts in one swarm get through, while those in a dead one wait."""
    fleet = town.fleet
    dead = add_swarm(fleet)[0]
    ann, *candidates = town.people("ann b1 b2 b3 b4 b5 b6 b7 b8")
    groups = [f"site{number}" for number in range(8)]
    for group in groups:
        ann.create(group, *candidates)
    for person in candidates:
        person.must("contact", "add", "ann", ann.address)
        person.must("low-data", "on")
    for group in groups * 3:
        send_file(town, ann, group, draw.randbytes(300_000))
    at_once(*(person.catch_up for person in candidates))
    for node in dead:
        node.signal(signal.SIGSTOP)
    boxes: list[Person | str] = [*groups, *candidates]
    letters = at_once(*(partial(ann.send, to, 8) for to in boxes))
    live = {letter.box for letter in letters if letter.saved < NEVER}
    print(f"mailboxes in the live swarm: {sorted(live)}")
    reader = candidates[0]
    reader.must("low-data", "off")
    reader.fetch(10)
    files = len(list(reader.path.glob("downloads/*")))
    town.expect(files == 3 * len(live.intersection(groups)), "a dead swarm holds up no file", files)
    for letter in letters:
        if letter.box in live & reader.boxes:
            town.expect(reader.has(letter), "a dead swarm holds up no post", letter)
    answer = town.run("check")
    town.expect(
        answer.code == 6 and answer.lines[0]["swarm"] == 1, "check names a dead swarm", answer.said
    )
    for node in dead:
        node.signal(signal.SIGCONT)
    fleet.settle()
    ann.flush(*letters)
    everyone_reads(reader)


def slips(town: Town, draw: random.Random) -> None:
    """Corrections, look-alike names, copies of a home and a mailbox at its quota."""
    ann, bob, cat = town.people("ann bob cat")
    letter = ann.deliver(bob)
    for label, text in ((letter.label, "corrected"), ("", "blank"), (" ", "blank")):
        answer = ann.run("send", bob.address, text, "--id", label, "--wait")
        town.expect(answer.code == 2, "a used or blank ID is refused", answer.said)
    ann.must("contact", "add", "field clinic", bob.address)
    for name in ("\ufefffield clinic", "field\u00a0clinic", "Field  Clinic", "field\u200b clinic"):
        answer = ann.run("contact", "add", name, cat.address)
        town.expect(answer.code == 2, "names that look alike are one", ascii(name))
    town.expect(ann.run("contact", "remove", cat.address).code == 2, "no contact is not removed")
    invite = town.fleet.invite.read_text().strip()
    ann.must("rejoin", "--invite", f"Hello! Here it is: {invite}\nGood luck, Ann")

    # A home is copied with mail queued, and both go on writing.
    queued = ann.send(bob, 0)
    copy = ann.copied()
    for device in (ann, copy):
        device.deliver(bob)
        device.flush(queued)
    everyone_reads(bob)

    town.must("network", "set", "--mailbox-bytes", 3_000_000)
    town.fleet.settle()
    files = [
        partial(send_file, town, p, cat.address, draw.randbytes(2_000_000)) for p in (ann, bob)
    ]
    codes = at_once(*files)
    for person in (ann, bob):
        for line in person.must("outbox").lines:
            person.must("cancel", line["row"])
    cat.catch_up()
    cat.must("drop")
    town.expect(files[0]() == 0, "a dropped mailbox has room again", codes)


STORIES = [dead_swarm, small_device, slips]
