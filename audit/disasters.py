"""Rounds with more harm than is promised, from which the manual still offers a way back."""

import time

from blunders import Operator
from estate import Identity, say
from fleet import wait_until
from record import now
from remedies import Mender


def lose_most_of_a_swarm(operator: Operator, mender: Mender) -> None:
    """The two that are left are behind. One of the lost comes back once the loss is accepted."""
    estate = operator.estate
    swarm_of = {f"n{row['node']}": row["swarm"] for row in estate.ask("node", "list")}
    number = min(swarm for swarm in swarm_of.values() if swarm is not None)
    swarm = [identity for identity in estate.identities if swarm_of[identity.name] == number]
    operator.draw.shuffle(swarm)
    survivors, lost = [identity.home for identity in swarm[:2]], swarm[2:]
    operator.halt(survivors)
    time.sleep(2)
    say(f"{', '.join(identity.name for identity in lost)} are gone")
    estate.stop([identity.home for identity in lost])
    for identity in lost:
        identity.harmed = identity.is_dead = True
    operator.resume(survivors)

    def wake_one() -> None:
        time.sleep(operator.draw.uniform(0, 2))
        lost[0].is_dead = False
        operator.resume([lost[0].home])

    mender.mend(on_accepting=wake_one)


def restore_the_directory(operator: Operator, mender: Mender) -> None:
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


def restore_everything(operator: Operator, mender: Mender) -> None:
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


def restore(operator: Operator, identities: list[Identity]) -> None:
    say(f"restore {', '.join(identity.name for identity in identities)}")
    for identity in identities:
        identity.harmed = True
        operator.estate.delete(identity.home.folder)
        operator.estate.copy(identity.backups[-1], identity.home.folder)
        operator.estate.forget_memory(identity.home)
    operator.resume([identity.home for identity in identities])


DISASTERS = (lose_most_of_a_swarm, restore_the_directory, restore_everything)
