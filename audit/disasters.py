"""Rounds with more harm than is promised, from which the manual still offers a way back."""

import os
import time
from functools import partial
from signal import SIGTERM

from blunders import Operator
from estate import Estate, Identity, say
from fleet import wait_until
from record import now
from remedies import Mender
from workers import Crew

# Attachments last a fourteenth longer, and the log is compacted only then.
RETENTION_SECONDS, GRACE_SECONDS = 42, 3


def first_swarm(operator: Operator) -> list[Identity]:
    """Its members, in a drawn order."""
    estate = operator.estate
    swarm_of = {f"n{row['node']}": row["swarm"] for row in estate.ask("node", "list")}
    number = min(swarm for swarm in swarm_of.values() if swarm is not None)
    swarm = [identity for identity in estate.identities if swarm_of[identity.name] == number]
    operator.draw.shuffle(swarm)
    return swarm


def lose(operator: Operator, lost: list[Identity]) -> None:
    say(f"{', '.join(identity.name for identity in lost)} are gone")
    operator.estate.stop([identity.home for identity in lost])
    for identity in lost:
        identity.harmed = identity.is_dead = True


def lose_most_of_a_swarm(operator: Operator, mender: Mender, _: Crew) -> None:
    """The two that are left are behind. One of the lost comes back once the loss is accepted."""
    swarm = first_swarm(operator)
    survivors, lost = [identity.home for identity in swarm[:2]], swarm[2:]
    operator.halt(survivors)
    time.sleep(2)
    lose(operator, lost)
    operator.resume(survivors)

    def wake_one() -> None:
        time.sleep(operator.draw.uniform(0, 2))
        lost[0].is_dead = False
        operator.resume([lost[0].home])

    mender.mend(on_accepting=wake_one)


def lose_a_swarm_in_mid_refill(operator: Operator, mender: Mender, crew: Crew) -> None:
    """The last member has only snapshots, made amid expiry. New mail must live its whole life."""
    estate, (survivor, *lost) = operator.estate, first_swarm(operator)
    sender, reader = crew.guest("sender"), crew.guest("late")
    set_to = partial(estate.must, "network", "set", "--yes")
    set_to("--retention", f"{RETENTION_SECONDS}s", "--copy-bytes-per-second", 2000)
    began = now()
    while now() < began + 3 * GRACE_SECONDS:
        sender.run("send", reader.address, "old", "--wait")
    time.sleep(began + RETENTION_SECONDS + GRACE_SECONDS + 1 - now())
    operator.halt([survivor.home])
    survivor.harmed = True
    estate.delete(survivor.home.folder / "data")
    estate.start([survivor.home])
    time.sleep(operator.draw.uniform(1, 3))
    lose(operator, lost)
    set_to("--copy-bytes-per-second", 10**8)
    mender.mend(on_accepting=lambda: None)
    sender.must("send", reader.address, "first", "--wait")
    time.sleep(3 * GRACE_SECONDS)
    began = now()
    sender.must("send", reader.address, "second", "--wait")
    time.sleep(began + RETENTION_SECONDS - GRACE_SECONDS - now())
    is_there = b'"second"' in reader.must("fetch") or now() > began + RETENTION_SECONDS
    estate.record.expect(is_there, "saved", "mail from after an accepted loss expired early")
    set_to("--retention", "14d")
    estate.gave_up_at = now()


def lose_a_swarm_over_damage(operator: Operator, mender: Mender, _: Crew) -> None:
    """Bits flip in the logs of the one or two members that are left, where nobody is reading."""
    draw, swarm = operator.draw, first_swarm(operator)
    count = draw.choice([1, 2, 2])
    lose(operator, swarm[count:])
    time.sleep(2)
    for survivor in swarm[:count]:
        survivor.harmed = True
        segments = sorted(survivor.home.folder.glob("data/groups/*/*.segment"))
        for path in sorted(segments, key=lambda path: path.stat().st_size)[-3:]:
            say(f"flip a bit in {path.relative_to(operator.estate.root)}")
            with operator.estate.own(path).open("r+b") as file:
                file.seek(draw.randrange(path.stat().st_size))
                flipped = file.read(1)[0] ^ 1
                file.seek(-1, os.SEEK_CUR)
                file.write(bytes([flipped]))
    mender.mend(on_accepting=lambda: None)


def evict_while_short(operator: Operator, mender: Mender, _: Crew) -> None:
    """A directory node is down. If the leader's eviction is called done, every node must know."""
    estate = operator.estate
    while len(estate.having("directory")) < operator.draw.choice([3, 5]):
        estate.add_one_like(estate.having("directory")[0])
        mender.mend()
    directory = estate.having("directory")
    leader = max(directory, key=lambda each: each.home.gauges()["swarmpost_directory_leader"])
    operator.halt([operator.draw.choice([each.home for each in directory if each is not leader])])
    evicted = [leader, *operator.draw.sample(estate.having("storage"), operator.draw.randrange(2))]
    staying = [each for each in estate.identities if each not in (*directory, *evicted)]

    def versions() -> list[float]:
        return [each.home.gauges()["swarmpost_map_version"] for each in staying]

    for identity in evicted:
        identity.harmed = True
    before = max(versions())
    done = estate.command("node", "evict", *(each.name for each in evicted), "--yes")
    say(f"  evict {', '.join(each.name for each in evicted)}: {done.returncode}")
    is_honest = done.returncode == 3 or (done.returncode == 0 and min(versions()) > before)
    estate.record.expect(is_honest, "evicted", str(done))
    mender.mend()


def restore_the_directory(operator: Operator, mender: Mender, _: Crew) -> None:
    """To before a pass was revoked, and perhaps while the rest of the fleet is off."""
    estate = operator.estate
    estate.order("network", "pass", "rotate")
    epoch = max(row["pass"] for row in estate.ask("network", "pass", "list"))
    estate.order("network", "pass", "rotate")
    directory = estate.having("directory")
    for identity in directory:
        operator.back_up(identity)
    is_revoked = epoch > 1 and estate.order("network", "pass", "revoke", epoch)[0] == 0
    time.sleep(2)
    is_alone = operator.chance(0.5)
    operator.halt([each.home for each in (estate.identities if is_alone else directory)])
    restore(operator, directory)
    time.sleep(operator.draw.choice([0, 17]) if is_alone else 0)
    estate.order("network", "set", "--replace-after", "41m")
    mender.mend()
    epochs = [row["pass"] for row in estate.ask("network", "pass", "list")]
    estate.record.expect(not (is_revoked and epoch in epochs), "revoked", f"pass {epoch} is back")


def restore_everything(operator: Operator, mender: Mender, _: Crew) -> None:
    """Workers keep later mail, and a later map with one more relay in it."""
    estate = operator.estate
    backed_up = list(estate.identities)
    estate.add_one_like(estate.having("relay")[0])
    newcomer = estate.identities[-1]
    time.sleep(4)
    estate.stop(estate.nodes)
    estate.gave_up_at = now()
    restore(operator, backed_up)
    wait_until("a new history", lambda: estate.order("network", "new-history", "--yes")[0] == 0)
    estate.delete(newcomer.home.folder / "data")
    estate.must("network", "admit", newcomer.home.folder)
    newcomer.name = ""
    mender.mend()


def add_a_swarm(estate: Estate) -> list[Identity]:
    estate.enrol([estate.create("storage") for _ in range(6)], "admit")
    estate.learn_names(estate.ask("node", "list"))
    return estate.identities[-6:]


def lose_a_swarm_in_mid_move(operator: Operator, mender: Mender, _: Crew) -> None:
    """All its members are gone while its shards are being copied to new nodes."""
    estate, swarm = operator.estate, first_swarm(operator)
    estate.must("network", "set", "--copy-bytes-per-second", 20_000)
    add_a_swarm(estate)
    time.sleep(operator.draw.uniform(2, 6))
    lose(operator, swarm)
    estate.must("network", "set", "--copy-bytes-per-second", 10**8)
    mender.mend(on_accepting=lambda: None)


def restore_from_before_a_move(operator: Operator, mender: Mender, _: Crew) -> None:
    """Every storage disk is lost. Only the nodes that the shards have left have backups."""
    estate, old = operator.estate, operator.estate.having("storage")
    new = add_a_swarm(estate)
    mender.mend()
    estate.stop([each.home for each in (*old, *new)])
    estate.gave_up_at = now()
    for identity in new:
        identity.harmed = True
        estate.delete(identity.home.folder / "data")
    restore(operator, old)
    mender.mend(on_accepting=lambda: None)


def set_the_directory_up_from_its_keys(operator: Operator, mender: Mender, _: Crew) -> None:
    """In a power cut. The first node back is a relay that missed a revocation."""
    estate, directory = operator.estate, operator.estate.having("directory")
    estate.must("network", "pass", "rotate")
    epoch = max(row["pass"] for row in estate.ask("network", "pass", "list"))
    estate.must("network", "pass", "rotate")
    time.sleep(1)
    stale = operator.draw.choice(estate.having("relay")).home
    operator.halt([stale])
    estate.must("network", "pass", "revoke", epoch)
    time.sleep(1)
    estate.stop(estate.nodes)
    for identity in directory:
        identity.harmed = True
        for part in ("data", "keys"):
            estate.delete(identity.home.folder / part)
    operator.resume([*(each.home for each in directory), stale])
    time.sleep(17)
    for minutes in (41, 42):
        estate.order("network", "set", "--replace-after", f"{minutes}m")
    mender.mend()
    epochs = [row["pass"] for row in estate.ask("network", "pass", "list")]
    estate.record.expect(epoch not in epochs, "revoked", f"pass {epoch} is back")


def admit_again_in_another_order(operator: Operator, mender: Mender, _: Crew) -> None:
    """After everything is restored, so that the later nodes get other numbers."""
    estate, backed_up = operator.estate, list(operator.estate.identities)
    later = add_a_swarm(estate)
    mender.mend()
    estate.stop(estate.nodes)
    estate.gave_up_at = now()
    restore(operator, backed_up)
    wait_until("a new history", lambda: estate.order("network", "new-history", "--yes")[0] == 0)
    operator.draw.shuffle(later)
    for identity in later:
        identity.name = ""
        estate.delete(identity.home.folder / "data")
    estate.must("network", "admit", *(each.home.folder for each in later))
    mender.mend()
    estate.stop([each.home for each in later], SIGTERM)
    mender.mend()


def stop_as_soon_as_allowed(operator: Operator, mender: Mender, crew: Crew) -> None:
    """A member that crashed is still catching up. Mail must flow whenever `ok-to-stop` agrees."""
    estate, (crashed, *others) = operator.estate, first_swarm(operator)
    sender, stopping = crew.guest("hasty"), others[: (len(others) // 2)]
    estate.stop([crashed.home])
    time.sleep(5)
    estate.start([crashed.home])
    estate.must("node", "ok-to-stop", *(each.name for each in stopping), "--wait", "60s")
    estate.stop([each.home for each in stopping], SIGTERM)
    for reader in crew.readers:
        send = sender.send(crew.letter(operator.draw, reader.name), 15)
        estate.record.expect(send.code == 0, "hidden-outage", str(send))
    mender.mend()


def restore(operator: Operator, identities: list[Identity]) -> None:
    say(f"restore {', '.join(identity.name for identity in identities)}")
    for identity in identities:
        identity.harmed = True
        operator.estate.delete(identity.home.folder)
        operator.estate.copy(identity.backups[-1], identity.home.folder)
        operator.estate.forget_memory(identity.home)
    operator.resume([identity.home for identity in identities])


DISASTERS = {
    each.__name__: each
    for each in (
        lose_most_of_a_swarm,
        lose_a_swarm_in_mid_refill,
        lose_a_swarm_over_damage,
        evict_while_short,
        restore_the_directory,
        restore_everything,
        lose_a_swarm_in_mid_move,
        restore_from_before_a_move,
        set_the_directory_up_from_its_keys,
        admit_again_in_another_order,
        stop_as_soon_as_allowed,
    )
}


def drawn_by(seed: int) -> list[str]:
    """Seeds below 200 draw from the first six, so that each stays the run that it has been."""
    return list(DISASTERS)[: 6 if seed < 200 else None]
