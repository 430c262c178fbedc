"""`group log` shows who left or was removed, also to an admin whose own leave was held. Promise: G21.

Control: the admin does not try to leave.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, events, sync, team

up()
ann, bob, cat, dan = (Worker() for _ in range(4))
group("team", ann, [bob, cat, dan])
change(ann, "admin", "add", "team", bob.address)
sync(bob)
change(bob, "remove", "team", dan.address)
change(bob, "leave", "team")
if not CONTROL:
    need(ann("group", "leave", "team", "--wait").code == 3, "the last admin's leave was not held")
    change(ann, "cancel", "team")
sync(ann)
need(team(ann)["state"] == "active", "the admin is not in the group")
missing = [kind for kind, who in (("removed", dan), ("left", bob)) if (kind, [who.address]) not in events(ann)]
verdict(not missing, f"the only admin's log lacks {len(missing)} of 2 events {missing}")
