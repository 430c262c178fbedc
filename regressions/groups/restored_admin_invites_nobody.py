"""After the loss of one swarm of two, a member's restored device that has lost both lists gets its group back once the admin has
connected and vouched. The admin's device is a restored one too. Promise: G6 (K14; the warning's own words). Control: the admin's old device."""

import shutil
import sys

from fleet import swarms
from local_network import CONTROL, Worker, each, need, run, verdict, within
from teams import team

(lost, *kept), _ = swarms(14)
need(len(kept) == 1, "not two swarms")
members = each(lambda _: Worker(), range(14))
keeper = Worker()


def prepare(number: int) -> tuple[Worker, str]:
    admin, name = Worker(), f"g{number}"
    for one in [keeper, *members]:
        one("contact", "add", f"a{number}", admin.address)
    admin("group", "create", name, keeper.address, *(one.address for one in members), "--wait").must()
    for command in "sync", "drop":
        admin(command).must()
    return admin, name


admins = each(prepare, range(24), 6)
each(
    lambda one: [one("sync").must(), one("drop").must()], [keeper, *members]
)  # Fourteen days take the invitations too.
for member in lost:
    member.stop()
    shutil.rmtree(member.folder / "data")
swarm = f"swarm{lost[0].listed()['swarm']}"
for member in lost:
    member.start()
need(within(90, lambda: run("network", "accept-loss", swarm, "--yes").code == 0), "the loss was not accepted")
run("network", "status", "--wait", "60s").must()
keeper("sync")  # It puts the lost records back.


def restored(one: Worker) -> Worker:
    device = one.restored()
    device("sync")
    return device


bare = [one for one in each(restored, members) if not one("group", "list").lines("group")]
need(bare, "no member lost both lists")


def attend(who: tuple[Worker, str]) -> str | None:
    admin, name = who
    device = admin if CONTROL else admin.restored()
    if "wait for you" not in device("sync").err:
        return None
    row = next(line for line in device("group", "list").lines("group"))
    print(name, "request:", row.get("request"), file=sys.stderr)
    device("group", "vouch", name, "--wait").must()
    device("group", "join", name, "--wait")
    device("sync").must()
    need(device.send(name, "after the loss"), "the post was not saved")
    return name


asked = [name for name in each(attend, admins) if name]
need(asked, "no admin was asked")
each(lambda one: [one("sync"), one("sync")], bare)
missing = [name for name in asked if not all(team(one, name) for one in bare)]
verdict(not missing, f"{len(asked)} admins vouched; {len(bare)} groupless members still lack {missing}")
