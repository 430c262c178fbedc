"""After a loss, a removed person reads no new post while the device that removed them is only offline, and nobody has run `group join`.
Its owner steps down from their other device, which never heard of the removal. Promise: G4, promises.md.
Control: that device only syncs."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
laptop, heir, member, removed = (Worker() for _ in range(4))
group("team", laptop, [heir, member, removed])
change(laptop, "admin", "add", "team", heir.address)
phone = laptop.restored()
sync(phone, laptop, heir)
back_up()
change(laptop, "remove", "team", removed.address)
if not CONTROL:
    phone("group", "admin", "remove", "team", phone.address, "--timeout", 0).must()
restore()
sync(phone)
attend(heir, member)
saved = member.send("team", "not for the removed", 8)
verdict("not for the removed" not in removed.fetch(), f"the post is saved: {saved}; the removed has {removed.shown}")
