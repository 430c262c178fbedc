"""One of two admins leaves, and a restore loses that before anybody else has connected. Once all have connected, the
leaver is out and posts go. Promises: G15, G12, G1. Control: the others connect before the loss.
It needs the modules of groups/."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
leaver, admin, member = Worker(), Worker(), Worker()
group("team", leaver, [admin, member])
change(leaver, "admin", "add", "team", admin.address)
sync(admin, member)
back_up()
change(leaver, "leave", "team")
sync(leaver)
need(team(leaver)["state"] == "left", "the leave never took effect")
if CONTROL:
    sync(admin, member)
restore()
for _ in range(4):
    attend(leaver, admin, member)
saved, stays = member.send("team", "help", 10), leaver.address in team(admin)["admins"]
again = leaver("group", "leave", "team", "--wait").code
verdict(
    saved and not stays,
    f"a member's post is saved: {saved}; the leaver is still an admin: {stays}; leaving again exits {again}",
)
