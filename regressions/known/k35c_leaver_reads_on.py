"""Once `group leave --wait` has exited 0, a copy of the leaver's home reads no new post, or the poster is warned. Promise: G12.
Control: the admin connects first."""

import shutil

from local_network import CONTROL, Worker, group, up, verdict
from rig import at

up()
admin, member, leaver, copy = Worker(), Worker(), Worker(), Worker()
group("team", admin, [member, leaver])
shutil.rmtree(copy.home)
shutil.copytree(leaver.home, copy.home)
left = at(leaver, "group", "leave", "team", "--wait", "--timeout", 15)
if CONTROL:
    at(admin, "sync").must()
synced = at(member, "sync")
sent = at(member, "send", "team", "after the leave", "--wait", "--timeout", 15)
is_warned = left.code != 0 or any(word in synced.err + sent.err for word in ("left", "leav"))
verdict(
    "after the leave" not in copy.fetch() or is_warned,
    f"leave exited {left.code}, and the post {sent.code}; the copy has {copy.shown}",
)
