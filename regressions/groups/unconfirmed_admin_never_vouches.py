"""After a loss, posts go once every admin has vouched, though one of them has never run `group join`. Promise: G1.
Control: that admin has the founder as a contact."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
founder, admin, member = everybody = Worker(), Worker(), Worker()
if CONTROL:
    admin("contact", "add", "founder", founder.address).must()
group("team", founder, [member], [admin.address])
change(founder, "admin", "add", "team", admin.address)
sync(*everybody)
back_up()
restore()
for _ in range(4):
    attend(*everybody)
saved = member.send("team", "anybody there?", 10)
verdict(saved, f"after four syncs by all, a member's post is saved: {saved}")
