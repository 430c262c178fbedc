"""Groups, as docs/protocol/groups.md and the field guide describe them."""

import json
import random
from functools import partial
from itertools import count

from fleet import Fleet, Node, wait_until
from ledger import NEVER, Person, Town
from privacy import PLAINTEXT, public_key
from scenes import at_once, back_up, everyone_reads, give_up_all, reboot, restore_machines, wipe


def agree(town: Town, group: str, members: str, *devices: Person) -> None:
    for device in devices:
        listed = device.members(group)
        town.expect(listed == members.split(), "devices agree", (device.name, group, listed))


def let_all_expire(town: Town) -> None:
    town.must("network", "set", "--retention", "2s", "--yes")
    writer, witness = town.people("writer witness")
    writer.deliver(witness)
    numbers = count()
    give_up_all(town)
    wait_until("expiry", lambda: '"expired"' in witness.restored(str(next(numbers))).fetch().said)
    town.must("network", "set", "--retention", "14d")
    town.fleet.settle()


def copied_admins(town: Town, _: random.Random) -> None:
    """An admin's backup, a restored device and a second admin change one group."""
    ann, bob, cat, dan, eve, fay, gus, hal = town.people("ann bob cat dan eve fay gus hal")
    ann.create("team", bob, cat, dan, eve, fay)
    ann.change("admin", "add", "team", bob)
    at_once(*(person.catch_up for person in (bob, cat, dan, eve, fay)))
    backup, twin, dans_copy = ann.copied(), ann.restored(), dan.copied()
    dans_copy.boxes.discard("team")
    twin.catch_up()
    ann.deliver("team")
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    # None of these has heard of the removal.
    for stale in (cat, backup, twin):
        stale.deliver("team")
    for removed in (dan, dans_copy):
        town.expect(removed.send("team", 5).saved == NEVER, "a removed member cannot post")
    done = at_once(partial(backup.remove, "team", eve), partial(twin.remove, "team", fay))
    town.expect(all(done), "removals at once are both confirmed")
    at_once(partial(bob.change, "add", "team", gus), partial(ann.change, "add", "team", hal))
    gus.boxes.add("team")
    hal.boxes.add("team")
    at_once(*(partial(person.deliver, "team") for person in (cat, backup, twin, bob)))
    everyone_reads(ann, backup, twin, bob, cat, gus, hal, dan, dans_copy, eve, fay, dan.restored())
    agree(town, "team", "ann* bob* cat gus hal", ann, backup, twin, bob, cat, gus, hal)

    # An admin is removed, with a change queued on a copy of his home.
    bobs_copy = bob.copied()
    bobs_copy.boxes.discard("team")
    bobs_copy.must("group", "remove", "team", cat.address, "--timeout", 0)
    town.expect(ann.remove("team", bob), "an admin's removal is confirmed")
    bobs_copy.run("sync", "--timeout", 5)
    answer = bob.group("add", "team", dan, seconds=5)
    town.expect(answer.code, "a removed admin changes nothing", answer.said)
    for person in (cat, gus, backup):
        person.deliver("team")
    everyone_reads(ann, twin, cat, gus, hal, bob, bobs_copy, bob.restored(), dan, hal.restored())
    agree(town, "team", "ann* cat gus hal", ann, twin, cat, gus, hal)
    log = cat.must("group", "log", "team").said
    town.expect(log.count("removed") >= 4, "members see who was removed", log)


def comings_and_goings(town: Town, _: random.Random) -> None:
    """Leaving, coming back, newcomers, announcements, renaming and handover."""
    ann, bob, cat, dan = town.people("ann bob cat dan")
    ann.create("team", bob, cat)
    ann.create("news", bob, cat, announce=True)
    at_once(bob.catch_up, cat.catch_up)
    cat.deliver("team")
    queued = bob.send("team", 0)
    bob.boxes.discard("team")
    bob.change("leave", "team")
    # The admin adds him back before she has read that he left.
    again = ann.group("add", "team", bob)
    ann.flush()
    ann.change("add", "team", dan)
    dan.boxes.add("team")
    if again.code == 0:
        bob.boxes.add("team")
    ann.deliver("team")
    everyone_reads(ann, bob, cat, dan)
    ann.flush()
    everyone_reads(ann, bob, cat, dan)
    town.expect(cat.has(queued), "leaving keeps queued posts")
    agree(town, "team", "ann* bob cat dan", ann, bob, cat, dan)

    town.expect(bob.send("news", 5).saved == NEVER, "only admins announce")
    ann.deliver("news")
    ann.change("admin", "add", "news", cat)
    cat.catch_up()
    cat.deliver("news")
    ann.change("admin", "remove", "news", ann)
    cat.flush()
    demoted = ann.send("news", 5)
    town.expect(demoted.saved == NEVER, "a former admin cannot announce")
    cat.change("add", "news", dan)
    dan.boxes.add("news")
    cat.deliver("news")
    everyone_reads(ann, bob, cat, dan, dan.restored(), ann.restored())
    agree(town, "news", "ann bob cat* dan", ann, bob, cat, dan)
    cat.change("rename", "news", "bulletin")
    dan.catch_up()
    town.expect("bulletin" in dan.must("group", "list").said, "a new name reaches members")

    # The only admin closes a group with a post queued, and a member has yet to read it.
    last = ann.send("team", 0)
    ann.boxes.discard("team")
    ann.group("leave", "team", "--close")
    everyone_reads(bob, cat)
    town.expect(bob.has(last), "closing keeps queued posts")
    town.expect(cat.send("team", 5).saved == NEVER, "a closed group takes no post")


def many_groups(town: Town, _: random.Random) -> None:
    """A coordinator is added to 13 groups, and restores her phrase with no admin online."""
    ann, bob, cat = town.people("ann bob cat")
    for number in range(13):
        ann.create(f"site{number}", bob, cat)
        ann.deliver(f"site{number}")
    everyone_reads(bob, cat)
    bob.flush()
    # Her invitations are gone, so only her list of groups can bring them back.
    bob.must("drop")
    twin, admin = bob.restored(), ann.restored()
    cat.deliver("site12")
    everyone_reads(twin, admin)
    town.expect(len(twin.must("group", "list").lines) == 13, "a restore brings every group back")
    town.expect(admin.remove("site12", cat), "a restored admin can change a group")
    twin.deliver("site12")
    everyone_reads(ann, bob, cat)

    stranger, clinic = town.people("stranger clinic")
    stranger.create("clinic", bob)
    bob.catch_up()
    bob.must("contact", "add", "clinic", clinic.address)
    bob.must("send", "clinic", "for the clinic", "--wait")
    town.expect("for the clinic" in clinic.catch_up().said, "a typed name is not captured")
    town.expect("for the clinic" not in stranger.catch_up().said, "a typed name is not captured")


def full_group(town: Town, draw: random.Random) -> None:
    """A member fills the group's mailbox, and is removed."""
    town.must("network", "set", "--mailbox-bytes", 2_000_000)
    ann, bob, hog = town.people("ann bob hog")
    ann.create("team", bob, hog)
    at_once(bob.catch_up, hog.catch_up)
    for size in (500_000, 40_000, 3_000):
        (town.fleet.root / "file").write_bytes(draw.randbytes(size))
        post = ("send", "team", "--file", "file", "--wait", "--timeout", 4)
        while hog.run(*post).code == 0:
            pass
        hog.run("cancel", hog.must("outbox").lines[0]["row"])
    town.expect(ann.remove("team", hog), "a member who filled a group can be removed")
    bob.deliver("team")
    everyone_reads(ann, bob, hog)


def keepers(fleet: Fleet) -> list[Node]:
    """A swarm goes back unnoticed only if the directory, which knows how far it had got, does too."""
    return [*fleet.of("storage"), *fleet.of("directory")]


def lost_removal(town: Town, _: random.Random) -> None:
    """The swarm goes back to before a removal, and later loses everything."""
    fleet, storage = town.fleet, town.fleet.of("storage")
    ann, bob, cat, dan = town.people("ann bob cat dan")
    ann.create("team", bob, cat, dan)
    at_once(bob.catch_up, cat.catch_up, dan.catch_up)
    ann.deliver("team")
    back_up(fleet, keepers(fleet), "before")
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    bob.deliver("team").given_up = True
    bob.deliver(cat).given_up = True
    at_once(bob.catch_up, cat.catch_up)
    restore_machines(fleet, keepers(fleet), "before")
    fleet.settle()
    # A member puts it back, with the admin away. His lost post proves the loss, so he must choose.
    bob.run("sync")
    bob.run("sync")
    bob.change("join", "team")
    bob.deliver("team")
    bob.deliver(cat)
    town.expect(dan.send("team", 5).saved == NEVER, "a lost removal is put back")
    everyone_reads(cat, dan, ann)

    give_up_all(town)
    fleet.stop(storage)
    reboot(storage)
    wipe(storage)
    fleet.start(storage)
    accept = ("network", "accept-loss", "swarm1", "--yes")
    wait_until("the loss to be accepted", lambda: town.run(*accept).code == 0)
    fleet.settle()
    # This loss was declared, so a post waits for the admin, who is away, or for its author's choice.
    held = cat.send("team", 5)
    town.expect(held.saved == NEVER, "a post waits for the admin after a loss")
    cat.change("join", "team")
    cat.flush(held)
    cat.deliver("team")
    cat.deliver(bob)
    town.expect('"loss"' in bob.catch_up().said, "a reader is told of an accepted loss")
    town.expect(dan.send("team", 5).saved == NEVER, "a lost removal is put back")
    everyone_reads(ann, bob, cat, dan)
    ann.change("vouch", "team")
    at_once(ann.flush, bob.flush, cat.flush)
    everyone_reads(bob.restored())


def lost_phones(town: Town, _: random.Random) -> None:
    """People do the least that they can, lose their devices, and return after the retention."""
    ann, bob, cat, dan, eve = town.people("ann bob cat dan eve")
    ann.create("team", bob, cat, dan, eve)
    at_once(bob.catch_up, cat.catch_up, dan.catch_up, eve.catch_up)
    eve.boxes.discard("team")
    eve.change("leave", "team")
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    let_all_expire(town)
    twins = [person.restored() for person in (ann, bob, dan, eve)]
    cat.deliver("team")
    everyone_reads(*twins)
    town.expect(not twins[3].sights, "a restore does not undo leaving")
    twins[1].deliver("team")
    town.expect(twins[0].remove("team", cat), "a restored admin can change a group")
    # The leaver's first notice expired, and her restored device has sent another.
    twins[0].flush()
    twins[1].deliver("team")
    everyone_reads(*twins, cat)
    agree(town, "team", "ann* bob", *twins[:2])


def old_intents(town: Town, draw: random.Random) -> None:
    """Backups hold changes that have since been undone, and two admins remove each other."""
    ann, bob, cat, dan, eve = town.people("ann bob cat dan eve")
    ann.create("team", bob, cat)
    ann.must("group", "add", "team", dan.address, "--timeout", 0)
    soon, late = ann.copied("soon"), ann.copied("late")
    ann.flush()
    at_once(bob.catch_up, cat.catch_up, dan.catch_up)
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    soon.flush()
    for _ in range(40):
        ann.change("add", "team", eve)
        ann.change("remove", "team", eve)
    # The history no longer shows that the addition was made, so this copy must ask.
    asked = late.run("sync")
    lines = [json.loads(line) for line in asked.said.splitlines()]
    held = [line["people"] for line in lines if line.get("held")]
    town.expect(
        (asked.code, held) == (3, [[dan.address]]), "an old backup's change is held", asked.said
    )
    late.deliver("team")
    bob.deliver("team")
    everyone_reads(ann, soon, late, bob, cat, dan)
    agree(town, "team", "ann* bob cat", ann, soon, late, bob, cat)
    late.must("group", "cancel", "team")
    late.flush()

    # A file waits through a change of keys.
    cat.must("low-data", "on")
    photo = draw.randbytes(900_000)
    (town.fleet.root / "photo").write_bytes(photo)
    bob.must("send", "team", "--file", "photo", "--wait")
    cat.catch_up()
    ann.change("admin", "add", "team", bob)
    bob.catch_up()
    done = at_once(partial(ann.remove, "team", bob, 10), partial(bob.remove, "team", ann, 10))
    town.expect(
        sorted(done) == [False, True], "of two admins' removals only one is confirmed", done
    )
    winner = ann if done[0] else bob
    cat.run("save", cat.must("history", "--waiting").lines[0]["row"])
    files = [path.read_bytes() for path in cat.path.glob("downloads/*")]
    town.expect(files == [photo], "a waiting file outlasts a change of keys")
    cat.deliver("team")
    winner.boxes.add("team")
    everyone_reads(ann, bob, cat)
    agree(town, "team", f"{winner.name}* cat", winner, cat)


def forked_record(town: Town, _: random.Random) -> None:
    """The swarm is restored, and an admin who knew nothing of a removal gets there first."""
    fleet = town.fleet
    ann, bob, cat, dan, eve, fay = town.people("ann bob cat dan eve fay")
    ann.create("team", bob, cat, dan, fay)
    ann.change("admin", "add", "team", bob)
    at_once(bob.catch_up, cat.catch_up, dan.catch_up, fay.catch_up)
    back_up(fleet, keepers(fleet), "before")
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    cat.catch_up()
    restore_machines(fleet, keepers(fleet), "before")
    fleet.settle()
    bob.change("add", "team", eve)
    eve.boxes.add("team")
    town.expect(bob.remove("team", fay), "a removal is confirmed")
    held = cat.send("team", 5)
    town.expect(held.saved == NEVER, "one who knows of a lost removal holds her posts")
    dan.catch_up()
    # Nobody declared the loss, so both who saw it wait for every admin, even after the merge.
    merged = ann.send("team", 5)
    town.expect(merged.saved == NEVER, "an admin who saw an undeclared loss holds her posts")
    allowed = [(3, ["refused"])]
    if held.send_code == 4:  # Her `send` ended before it heard the refusal.
        allowed.append((4, ["unknown"]))
    for admin in (ann, bob):
        synced = cat.run("sync")
        states = [line["state"] for line in cat.run("outbox").lines if "state" in line]
        town.expect(
            (synced.code, states) in allowed and "group vouch" in synced.said,
            "a post waits until every admin has vouched",
            f"{held.send_code}, then {synced.code}, {states}: {synced.said}",
        )
        admin.catch_up()
        admin.change("vouch", "team")
    ann.flush(merged)
    cat.flush(held)
    bob.deliver("team")
    everyone_reads(ann, bob, cat, dan, eve, fay, cat.restored())
    agree(town, "team", "ann* bob* cat eve", ann, bob, cat, eve)


def moved_records(town: Town, draw: random.Random) -> None:
    """Records outlive their mail, every disk that held them, and a move to other nodes."""
    fleet, old = town.fleet, town.fleet.of("storage")
    ann, bob, cat = town.people("ann bob cat")

    def mentions() -> list[int]:
        fleet.settle()
        logs = [p.read_bytes() for p in old[0].folder.glob("data/groups/**/*") if p.is_file()]
        return [sum(log.count(public_key(p.address)) for log in logs) for p in (ann, bob, cat)]

    # The search of the nodes' disks then looks for the group's name too.
    ann.create(PLAINTEXT, bob, cat)
    at_once(bob.catch_up, cat.catch_up)
    (fleet.root / "photo").write_bytes(draw.randbytes(20_000_000))
    ann.must("send", PLAINTEXT, "--file", "photo", "--wait")
    town.expect(ann.remove(PLAINTEXT, cat), "a removal is confirmed")
    town.expect(mentions() == [1, 1, 1], "a member's key is stored only with their invitation")
    let_all_expire(town)
    for pair in (old[:2], old[2:4], old[4:]):
        with fleet.killed(pair):
            wipe(pair)
        fleet.settle()
    fleet.enrol([fleet.create("storage") for _ in old], "admit")
    fleet.settle()
    town.must("node", "retire", *map(fleet.name, old))
    for node in old:
        fleet.expect_retirement(node)
    admin, member = ann.restored(), bob.restored()
    at_once(admin.catch_up, member.catch_up)
    town.expect(cat.send(PLAINTEXT, 5).saved == NEVER, "a removed member cannot post")
    admin.deliver(PLAINTEXT)
    member.deliver(PLAINTEXT)
    everyone_reads(admin, member, bob, cat)


def posts_across_keys(town: Town, draw: random.Random) -> None:
    """An upload is cut, and a post is resent, on the two sides of a removal."""
    fleet = town.fleet
    ann, bob, cat, dan, eve = town.people("ann bob cat dan eve")
    ann.create("team", bob, cat, dan)
    at_once(bob.catch_up, cat.catch_up, dan.catch_up)
    twice = bob.send("team", 0)
    copy = bob.copied()
    bob.flush(twice)
    film = draw.randbytes(24_000_000)
    (fleet.root / "film").write_bytes(film)
    bob.must("send", "team", "--file", "film", "--timeout", 0)
    for milliseconds in range(50, 5000, 25):
        bob.must("send", ann.address, "hello", "--timeout", f"{milliseconds}ms")
        if any(x["file"] and x["file"]["done_bytes"] for x in bob.must("outbox").lines):
            break
    town.expect("film" in bob.must("outbox").said, "the story cut an upload short")
    town.expect(ann.remove("team", dan), "a removal is confirmed")
    at_once(bob.flush, copy.flush)
    ann.change("add", "team", eve)
    eve.boxes.add("team")
    everyone_reads(ann, cat, dan, eve)
    for person in (ann, cat, dan, eve):
        files = [path.read_bytes() for path in person.path.glob("downloads/*")]
        town.expect(files == [film] * (person is not dan), "only members get a file", person.name)

    # What a reader has deleted stays deleted when a restore makes her read again.
    back_up(fleet, keepers(fleet), "before")
    bob.deliver("team").given_up = True
    cat.catch_up()
    cat.must("delete", "--conversation", "team")
    restore_machines(fleet, keepers(fleet), "before")
    fleet.settle()
    # His lost post proves the restore, so posts wait for the admin's word.
    post = bob.send("team", 5)
    bob.run("sync")
    town.expect(post.saved == NEVER, "a post waits for its group's admin after a loss")
    ann.catch_up()
    ann.change("vouch", "team")
    bob.flush(post)
    everyone_reads(ann, cat)
    town.expect(len(cat.must("history", "team").lines) == 1, "deleted posts stay deleted")


def too_many_groups(town: Town, _: random.Random) -> None:
    """A device reads 250 groups, refuses the next aloud, and a restore brings them all."""
    ann, bob = town.people("ann bob")
    bob.must("contact", "add", "ann", ann.address)
    for number in range(250):
        ann.must("group", "create", f"site{number}", bob.address, "--timeout", 0)
    answer = ann.run("group", "create", "another", "--timeout", 0)
    town.expect(answer.code == 2, "a limit refuses aloud", answer.said)
    ann.flush()
    ann.deliver("site249")
    bob.boxes.add("site249")
    everyone_reads(bob)
    bob.must("drop")
    for twin in (ann.restored(), bob.restored()):
        twin.catch_up()
        groups = len(twin.must("group", "list").lines)
        town.expect(groups == 250, "a restore brings every group back", (twin.name, groups))


STORIES = [
    moved_records,
    posts_across_keys,
    too_many_groups,
    copied_admins,
    comings_and_goings,
    many_groups,
    full_group,
    lost_removal,
    lost_phones,
    old_intents,
    forked_record,
]
