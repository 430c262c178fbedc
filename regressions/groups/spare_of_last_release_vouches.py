"""After a loss, an admin's spare device does not vouch for a removal that it never saw, though it was restored under
0.6.0. Promise: G4 (N221). Control: it was restored after the upgrade. It needs the modules of groups/."""

from local_network import CONTROL, Worker, verdict
from releases import up_old, upgrade
from restores import back_up, restore
from teams import change, sync

up_old()
laptop, member, removed = Worker(), Worker(), Worker()
for worker in member, removed:
    worker("contact", "add", "admin", laptop.address).must()
change(laptop, "create", "team", member.address, removed.address)
sync(member, removed, laptop)
if CONTROL:
    upgrade()
spare = laptop.restored()
sync(spare)
upgrade()
sync(spare, laptop, member, removed, spare, laptop)
back_up()
change(laptop, "remove", "team", removed.address)
restore()
sync(spare, member)
saved = member.send("team", "not for the removed", 8)
verdict("not for the removed" not in removed.fetch(), f"the post is saved: {saved}; the removed has {removed.shown}")
