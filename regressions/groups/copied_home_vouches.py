"""After a loss, a copy of an admin's home does not vouch for a removal that only the original made. Promise: G4 (N221).
Control: the copy does not connect."""

import shutil

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import change, sync

up()
laptop, copy, member, removed = Worker(), Worker(), Worker(), Worker()
group("team", laptop, [member, removed])
sync(laptop)
shutil.rmtree(copy.home)
shutil.copytree(laptop.home, copy.home)
back_up()
change(laptop, "remove", "team", removed.address)
restore()
if not CONTROL:
    sync(copy)
sync(member)
saved = member.send("team", "not for the removed", 8)
verdict("not for the removed" not in removed.fetch(), f"the post is saved: {saved}; the removed has {removed.shown}")
