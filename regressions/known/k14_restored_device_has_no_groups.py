"""After its swarm's loss, a device restored from the phrase gets its group's posts, or is told that groups may be missing.
Promises: G6, W15, W26. Control: the nodes are not restored."""

from local_network import CONTROL, Worker, group, need, verdict
from rig import at, back_up_everything, found, op, restore_images, settle

machines = sum(found(), [])
admin, member = Worker(), Worker()
back_up_everything(machines)
group("team", admin, [member])
member("sync").must()
if not CONTROL:
    restore_images(machines)
    op("network", "new-history", "--yes").must()
    settle().must()
# The group's first post was lost too, and goes again only once the admin has vouched.
need(at(admin, "sync").code == (0 if CONTROL else 4), "the admin did not sync")
early = member.restored()
at(early, "sync")
is_invited = bool(early("group", "list").must().lines("group"))  # The admin need only connect for that.
at(admin, "group", "vouch", "team", "--wait").must()
need(admin.send("team", "after the loss"), "the post was not saved")
device = member.restored()
synced = at(device, "sync")
at(admin, "sync")
at(device, "sync")
groups = [line["name"] for line in device("group", "list").must().lines("group")]
is_told = synced.code != 0 or "group" in synced.out + synced.err
verdict(
    is_invited and ("after the loss" in device.fetch() or is_told),
    f"sync exited {synced.code}; the device has the groups {groups} and the posts {device.shown}",
)
