"""Every node goes back to a backup that 0.6.0 made, which loses a member's post and then a removal. That member's next `sync`
finds the loss. Their new post must not reach the removed person. It must go once the operator has run
`new-history` and the admin has vouched, or once its author chooses to go on.
Control: the operator runs `new-history` at once."""

import time

import local_network as kit
from local_network import CONTROL, PROGRAM, Worker, each, group, need, run, verdict, within
from releases import NEW, OLD
from rig import Machine, found, restore_images

Team = tuple[Worker, Worker, Worker]


def upgrade(machines: list[Machine]) -> None:
    each(Machine.stop, machines, len(machines))
    for machine in machines:
        machine.back_up()
        machine.start(PROGRAM)
    run("network", "status", "--wait", "40s").must()


def gather(_: int) -> Team:
    admin, member, out = Worker(), Worker(), Worker()
    group("g", admin, [member, out])
    return admin, member, out


def remove(team: Team) -> None:
    admin, member, out = team
    need(member.send("g", "lost"), "the post was not saved")
    admin("group", "remove", "g", out.address, "--wait").must()
    member("send", "g", "secret", "--timeout", 0).must()


def leaks(team: Team) -> bool:
    _, member, out = team
    member("sync", "--timeout", 8)
    return "secret" in out.fetch()


def goes_by_choice(team: Team) -> bool:
    admin, member, _ = team
    member("group", "join", "g")
    member("sync", "--timeout", 8)
    return "secret" in admin.fetch()


def goes_when_vouched(team: Team) -> bool:
    admin, member, _ = team
    admin("sync", "--timeout", 8)
    admin("group", "vouch", "g")
    member("sync", "--timeout", 8)
    return "secret" in admin.fetch()


directory, relays, storage = found(program=OLD)
machines = directory + relays + storage
kit.PROGRAM = OLD
teams = each(gather, range(4), 4)
kit.PROGRAM = NEW
upgrade(machines)
time.sleep(10)
each(remove, teams, 4)
restore_images(machines)
if CONTROL:
    run("network", "new-history", "--yes").must()
need(within(60, lambda: run("check").code == 0), "the network does not serve")
if leaked := sum(each(leaks, teams, 2)):
    verdict(False, f"{leaked} of {len(teams)} removed people read the new post")

hasty, *patient = teams
if not within(40, lambda: goes_by_choice(hasty)):
    verdict(False, "the post still waits after `group join`")
if not CONTROL:
    run("network", "new-history", "--yes").must()
gone = sum(each(lambda team: bool(within(60, lambda: goes_when_vouched(team))), patient, 3))
leaked = sum(each(leaks, patient, 3))
verdict(
    gone == len(patient) and not leaked, f"after vouching, {gone} of {len(patient)} posts went, and {leaked} leaked"
)
