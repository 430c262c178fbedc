"""After the loss of one swarm of two, a member's restored device has all of its groups, though nobody else has connected.
Promise: G6 (K14). Control: no swarm is lost."""

import shutil

from fleet import swarms
from local_network import CONTROL, Worker, each, need, run, verdict, within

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
if not CONTROL:
    for member in lost:
        member.stop()
        shutil.rmtree(member.folder / "data")
    swarm = f"swarm{lost[0].listed()['swarm']}"
    for member in lost:
        member.start()
    need(within(90, lambda: run("network", "accept-loss", swarm, "--yes").code == 0), "the loss was not accepted")
    run("network", "status", "--wait", "60s").must()


def groups_restored(one: Worker) -> int:
    device = one.restored()
    device("sync")
    return sum(one.address in line["group"]["members"] for line in device("group", "list").must().lines("group"))


counts = each(groups_restored, members)
verdict(set(counts) == {len(admins)}, f"of {len(admins)} groups, the restored devices have {counts}")
