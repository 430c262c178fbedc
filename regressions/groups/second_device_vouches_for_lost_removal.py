"""After a loss, a removed person reads no new post while the admin's device that removed them is only offline. Promise: G4.
Control: the admin's other device, which never heard of the removal, does not connect."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import change, sync

up()
laptop, member, removed = Worker(), Worker(), Worker()
group("team", laptop, [member, removed])
spare = laptop.restored()
sync(spare)
back_up()
change(laptop, "remove", "team", removed.address)
restore()
if not CONTROL:
    sync(spare)
sync(member)
saved = member.send("team", "not for the removed", 8)
verdict("not for the removed" not in removed.fetch(), f"the post is saved: {saved}; the removed has {removed.shown}")
