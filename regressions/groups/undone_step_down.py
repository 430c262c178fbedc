"""`group admin add --wait` exits 0 only if those people are admins. Promise: G3.

An admin queues `group admin remove` for themselves and a colleague, and before it has gone makes the colleague admin again.
Control: the queued removal names only the colleague.
"""

from local_network import CONTROL, Worker, group, up, verdict
from teams import change, sync, team

up()
ann, bob, cat = Worker(), Worker(), Worker()
group("team", ann, [bob, cat])
change(ann, "admin", "add", "team", bob.address, cat.address)
ann("group", "admin", "remove", "team", bob.address, *([] if CONTROL else [ann.address]), "--timeout", 0).must()
again = ann("group", "admin", "add", "team", bob.address, "--wait")
sync(ann, cat)
is_admin = bob.address in team(cat)["admins"]
verdict(
    again.code != 0 or is_admin,
    f"`group admin add --wait` exited {again.code}, and he is {'an' if is_admin else 'no'} admin",
)
