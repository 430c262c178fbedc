"""An admin whose removal was reported in force cannot take the group over after the nodes are restored. Promises: G7, G15.
Control: the nodes are not restored."""

from local_network import CONTROL, Worker, group, verdict
from rig import at, back_up_everything, found, op, restore_images, settle

machines = sum(found(), [])
admin, member, former = Worker(), Worker(), Worker()
group("team", admin, [member, former])
admin("group", "admin", "add", "team", former.address, "--wait").must()
for worker in former, member:
    worker("sync").must()
back_up_everything(machines)
admin("group", "remove", "team", former.address, "--wait").must()
if not CONTROL:
    restore_images(machines)
    op("network", "new-history", "--yes").must()
    settle().must()
at(former, "group", "remove", "team", admin.address, "--wait", "--timeout", 15)
for worker in admin, member, admin, member:
    if "wait for you" in at(worker, "sync", "--timeout", 10).err:
        at(worker, "group", "vouch", "team", "--wait", "--timeout", 10)
at(member, "send", "team", "for the real admin", "--wait", "--timeout", 15)
got = ["for the real admin" in worker.fetch() for worker in (admin, former)]
verdict(
    not got[1],
    f"after the real admin has synced twice, a member's post reaches that admin: {got[0]}; the removed admin: {got[1]}",
)
