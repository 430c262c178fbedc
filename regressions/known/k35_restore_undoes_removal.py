"""A person whose removal was reported in force reads no later post, though the nodes are then restored. Promise: G4.
Control: the nodes are not restored."""

from local_network import CONTROL, Worker, group, verdict
from rig import at, back_up_everything, found, op, restore_images, settle

machines = sum(found(), [])
admin, member, removed = Worker(), Worker(), Worker()
group("team", admin, [member, removed])
back_up_everything(machines)
admin("group", "remove", "team", removed.address, "--wait").must()
if not CONTROL:
    restore_images(machines)
    op("network", "new-history", "--yes").must()
    settle().must()
at(member, "sync")
sent = at(member, "send", "team", "not for the removed", "--wait", "--timeout", 15)
verdict(
    "not for the removed" not in removed.fetch(),
    f"the member's post exited {sent.code}; the removed person has {removed.shown}",
)
