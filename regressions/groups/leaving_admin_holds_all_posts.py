"""After a loss, posts go once every admin has vouched, though one had queued a last post and a leave. Promises: G1, G12.
Control: that admin has queued only the post."""

from devices import offline
from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
leaver, admin, member = everybody = Worker(), Worker(), Worker()
group("team", leaver, [admin, member])
change(leaver, "admin", "add", "team", admin.address)
sync(*everybody)
back_up()
leaver("send", "team", "goodbye", "--timeout", 0).must()
if not CONTROL:
    offline(leaver, "group", "leave", "team").must()
restore()
for _ in range(4):
    attend(*everybody)
saved = member.send("team", "anybody there?", 10)
joined = "" if CONTROL else f"; the leaver's `group join` exits {leaver('group', 'join', 'team').code}"
got = admin.fetch()
verdict(saved and "goodbye" in got, f"after four syncs by all, a member's post is saved: {saved}; read: {got}{joined}")
