"""Mistakes with disks and commands, and the ways back that the operator's guide gives."""

import random
import shutil
import signal
from dataclasses import replace
from functools import partial

from fleet import Node, wait_until
from followers import expect_promptly, following
from ledger import NEVER, Person, Town
from scenes import (
    add_swarm,
    at_once,
    back_up,
    everyone_reads,
    give_up_all,
    mount_disk,
    reboot,
    restore_machines,
    wipe,
)
from wires import both_ways, dropping, new_machine


def write_to_all(writer: Person, readers: list[Person]) -> None:
    for reader in readers:
        writer.deliver(reader)


def expect_refusal_to_start(town: Town, node: Node) -> None:
    def files() -> dict[str, bytes]:
        return {str(p): p.read_bytes() for p in (node.folder / "data").rglob("*") if p.is_file()}

    before, answer = files(), town.run("config", "check", "--dir", node.folder)
    town.expect(answer.code == 2, "config check refuses another's data", answer.said)
    town.fleet.start([node])
    town.fleet.expect_exit(node, 2)
    town.expect(files() == before, "another's data is left untouched")


def swapped_disks(town: Town, draw: random.Random) -> None:
    """Disks change places between two swarms: whole, and then with only their contents."""
    fleet = town.fleet
    pair = [draw.choice(swarm) for swarm in add_swarm(fleet)]
    ann, *readers = town.people("ann r1 r2 r3 r4 r5 r6 r7 r8")
    write_to_all(ann, readers)
    fleet.stop(pair, signal.SIGTERM)
    one, other = (node.folder / "data" for node in pair)
    one.rename(fleet.root / "spare")
    other.rename(one)
    (fleet.root / "spare").rename(other)
    for node in pair:
        expect_refusal_to_start(town, node)
    write_to_all(ann, readers)
    owners = [(data / "owner").read_bytes() for data in (one, other)]
    (one / "owner").write_bytes(owners[1])
    (other / "owner").write_bytes(owners[0])
    fleet.start(pair)
    fleet.settle()
    # The status is content, so each swarm must be able to spare two others.
    others = [[node for node in swarm if node not in pair][:2] for swarm in fleet.swarms()]
    with fleet.killed(others[0] + others[1]):
        write_to_all(ann, readers)
        everyone_reads(*readers)


def cloned_member(town: Town, draw: random.Random) -> None:
    """A member and its copy are on the two sides of a cut, each with two other members."""
    fleet = town.fleet
    ann, bob, cat = town.people("ann bob cat")
    ann.deliver(bob)
    original, *others = draw.sample(fleet.of("storage"), 5)
    folder, runtime = fleet.root / "clone", fleet.runtime / "clone"
    clone = replace(original, folder=folder, runtime=runtime, machine=new_machine(99))
    original.signal(signal.SIGSTOP)
    shutil.copytree(original.folder, folder)
    shutil.copytree(original.runtime, runtime)
    original.signal(signal.SIGCONT)
    settings = (folder / "node.toml").read_text().replace(str(original.runtime), str(runtime))
    (folder / "node.toml").write_text(
        settings.replace(original.machine.addresses[0], "198.18.0.99")
    )
    fleet.start([clone])
    named = "two processes"
    wait_until("the copy to be named", lambda: named in fleet.command("network", "status").stdout)
    for _ in range(3):
        draw.shuffle(others)
        sides = ([original, *others[:2]], [clone, *others[2:]])
        these, those = ([node.machine for node in side] for side in sides)
        with dropping(both_ways(these, those)):
            fleet.stop(sides[1])
            fleet.start(sides[1])
            for _ in range(4):
                at_once(partial(ann.send, bob, 2), partial(cat.send, bob, 2), partial(bob.fetch, 2))
    fleet.stop([clone])
    fleet.settle()
    for person in (ann, cat):
        person.flush(*(x for x in town.ledger.letters.values() if x.author == person.name))
    everyone_reads(bob, bob.restored())


def accepted_loss(town: Town, draw: random.Random) -> None:
    """Readers are ahead of what survives, and the members that were off return with more."""
    fleet, storage = town.fleet, draw.sample(town.fleet.of("storage"), 5)
    ann, bob, cat = town.people("ann bob cat")
    write_to_all(ann, [bob, cat])
    fleet.settle()
    fleet.stop(storage[:2], signal.SIGTERM)
    for _ in range(5):
        for reader in (bob, cat):
            ann.deliver(reader).given_up = True
    at_once(bob.catch_up, cat.catch_up)
    names = [fleet.name(node) for node in storage[2:]]
    fleet.stop(storage[2:])
    fleet.start(storage[:2])
    town.expect(ann.send(bob, 3).saved == NEVER, "two members acknowledge nothing")
    town.expect(town.run("network", "status").said.count("failing"), "the status is Failing")
    wait_until("the lost", lambda: town.run("node", "declare-lost", *names).code == 0)
    fleet.enrol([fleet.create("storage") for _ in names], "admit")
    accept = ("network", "accept-loss", "swarm1", "--yes")
    wait_until("the loss to be accepted", lambda: town.run(*accept).code == 0)
    for _ in range(6):
        write_to_all(ann, [bob, cat])
    town.expect(town.run(*accept).code == 3, "a second accept-loss is refused")
    # She drops before she has fetched any of the new mail.
    said = cat.run("drop").said
    fleet.start(storage[2:])
    fleet.settle()
    write_to_all(ann, [bob, cat])
    town.expect('"loss"' in bob.catch_up().said, "a reader is told of an accepted loss")
    town.expect('"loss"' in said + cat.catch_up().said, "a reader is told of an accepted loss")
    everyone_reads(bob, cat, bob.restored())


def clean_reboots(town: Town, draw: random.Random) -> None:
    """One member has failed, and the whole fleet reboots cleanly."""
    fleet = town.fleet
    ann, bob = town.people("ann bob")
    ann.deliver(bob)
    dead = draw.choice(fleet.of("storage"))
    fleet.stop([dead])
    ann.deliver(bob)
    for _ in range(2):
        rest = [node for node in fleet.nodes if node is not dead]
        fleet.stop(rest, signal.SIGTERM)
        reboot(rest)
        fleet.start(rest)
        ann.deliver(bob)
    everyone_reads(bob)


def shut_out(town: Town, person: Person, evicted: Node, when: str) -> None:
    answer = person.run("fetch", "--timeout", 10)
    town.expect(answer.code == 3, "a revoked pass stays revoked", f"{when}: {answer.said}")
    listed = town.must("node", "list").said
    town.expect(f'"{evicted.address}"' not in listed, "an evicted node stays out", when)


def restored_network(town: Town, draw: random.Random) -> None:
    """After a revocation and an eviction the directory is restored, and then everything."""
    fleet, directory = town.fleet, town.fleet.of("directory")
    fleet.enrol([fleet.create("storage")], "admit")
    fleet.settle()
    thief, away = town.people("thief away")
    back_up(fleet, fleet.nodes, "early")
    fleet.invite.write_text(fleet.must("network", "pass", "rotate"))
    town.must("network", "pass", "revoke", 1)
    seized = draw.choice(fleet.of("storage"))
    name = fleet.name(seized)
    town.must("node", "evict", name, "--yes")
    ann, bob = town.people("ann bob")
    away.must("rejoin", "--invite", fleet.invite)
    seized.signal(signal.SIGKILL)
    fleet.forget(seized)
    fleet.settle()
    write_to_all(ann, [bob, away])
    everyone_reads(bob, away)
    log = fleet.must("network", "log").lower()
    town.expect("evict" in log and "revoke" in log, "the log lists every change", log)

    rest = [node for node in fleet.nodes if node not in directory]
    fleet.stop(rest)
    restore_machines(fleet, directory, "early")
    town.run("network", "set", "--replace-after", "20m", "--timeout", "15s")
    fleet.start(rest)
    wait_until("a change", lambda: town.run("network", "set", "--replace-after", "25m").code == 0)
    fleet.settle()
    shut_out(town, thief, seized, "with the directory restored")
    write_to_all(ann, [bob, away])
    everyone_reads(bob, away)

    give_up_all(town)
    restore_machines(fleet, fleet.nodes, "early")
    again = ("network", "new-history", "--yes")
    waited = town.run(*again, "--timeout", "30s")
    if waited.code:
        town.expect("declare-lost" in waited.said, "a directory that waits says why", waited.said)
        town.must("node", "declare-lost", name)
        wait_until("a new history", lambda: town.run(*again).code == 0)
    town.run(*again)
    fleet.settle()
    shut_out(town, thief, seized, "with everything restored")
    write_to_all(ann, [bob, away])
    away.deliver(ann)
    everyone_reads(ann, bob, away)


def small_disks(town: Town, draw: random.Random) -> None:
    """Nodes may not retire in favour of disks with no room for their mail."""
    fleet, old = town.fleet, town.fleet.of("storage")
    ann, bob = town.people("ann bob")
    for _ in range(3):
        (fleet.root / "file").write_bytes(draw.randbytes(20_000_000))
        ann.must("send", bob.address, "--file", "file", "--wait")
    new = [fleet.create("storage") for _ in range(2)]
    for node in new:
        mount_disk(node.folder / "data", "40m")
    fleet.enrol(new, "admit")
    names = [fleet.name(node) for node in old[:2]]
    wait_until("their reports", lambda: all(node.page("readyz") for node in new))
    answer = town.run("node", "retire", *names, "--timeout", "5s")
    town.expect(answer.code == 3, "a retirement onto small disks is refused", answer.said)
    town.expect(town.run("network", "status").code, "the status tells of small disks")
    ann.deliver(bob)
    everyone_reads(bob)


def empty_data(town: Town, _: random.Random) -> None:
    """Every node's data is gone, and the operator has only the key and one node's folder."""
    fleet = town.fleet
    ann, bob = town.people("ann bob")
    ann.create("team", bob)
    ann.deliver("team")
    ann.deliver(bob)
    everyone_reads(bob)
    give_up_all(town)
    fleet.stop(fleet.nodes)
    reboot(fleet.nodes)
    wipe(fleet.nodes)
    for name in ("network.toml", "map"):
        (fleet.root / name).unlink(missing_ok=True)
    fleet.start(fleet.nodes)
    town.must("network", "find", fleet.of("relay")[0].folder)
    town.expect(ann.send(bob, 3).saved == NEVER, "an empty network acknowledges nothing")
    town.expect(town.run("network", "status").code, "an empty network is not Healthy")
    town.must("network", "start-over", "--yes", "--timeout", "60s")
    fleet.settle()
    # The loss may have undone a removal, so posts wait for the word of the group's admin.
    ann.deliver(bob)
    everyone_reads(ann)
    post = bob.send("team", 5)
    town.expect(post.saved == NEVER, "a post waits for its group's admin after a loss")
    ann.change("vouch", "team")
    bob.flush(post)
    town.run("network", "start-over", "--yes")
    # That begins another history, so the admin is asked again.
    everyone_reads(ann)
    ann.change("vouch", "team")
    ann.deliver("team")
    everyone_reads(ann, bob)


def eviction_while_short(town: Town, draw: random.Random) -> None:
    """With a directory node down, a member and a relay are evicted, and both stay running."""
    fleet = town.fleet
    fleet.enrol([fleet.create(role) for role in ("storage", "relay")], "admit")
    fleet.settle()
    ann, bob = town.people("ann bob")
    absent, signer = draw.sample(fleet.of("directory"), 2)
    seized = [draw.choice(fleet.of("storage")), fleet.of("relay")[-1]]
    names, signers_name = [fleet.name(node) for node in seized], fleet.name(signer)
    staying = [node for node in fleet.nodes if node not in (absent, *seized)]

    def versions() -> list[float]:
        return [node.gauges()["swarmpost_map_version"] for node in staying]

    with fleet.killed([absent]):
        write_to_all(ann, [bob])
        refused = town.run("node", "evict", signers_name, "--yes")
        town.expect(refused.code == 3, "the last majority of signers stays", refused)
        is_listed = f'"{signer.address}"' in town.must("node", "list").said
        town.expect(is_listed, "a refused eviction changes nothing")
        before = max(versions())
        evicting = partial(town.run, "node", "evict", *names, "--yes")
        with following([bob]):
            meanwhile = ann.send(bob, 0)
            answer, _ = at_once(evicting, partial(ann.run, "sync"))
            town.expect(answer.code == 0, "a majority of signers can evict", answer)
            town.expect(min(versions()) > before, "every running node has the change", versions())
            ann.flush(meanwhile)
            expect_promptly([bob], [ann.deliver(bob) for _ in range(10)], "after an eviction")
        for node in seized:
            fleet.forget(node)
    fleet.settle()
    listed = town.must("node", "list").said
    town.expect(all(f'"{n.address}"' not in listed for n in seized), "evicted nodes stay out")
    # Four copies were enough to carry on, and the fifth has since been made.
    with fleet.killed(draw.sample(fleet.of("storage"), 2)):
        write_to_all(ann, [bob])
        everyone_reads(bob, bob.restored())
    for node in seized:
        node.signal(signal.SIGKILL)


STORIES = [
    restored_network,
    eviction_while_short,
    swapped_disks,
    cloned_member,
    accepted_loss,
    clean_reboots,
    small_disks,
    empty_data,
]
