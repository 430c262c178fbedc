"""A founder hands a group over and leaves, and the heir removes somebody. After a loss, the founder's plain `sync` must
neither let that person read nor lock the heir out. Promises: G4, G12, G15. Control: the heir connects first."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
founder, heir, member, removed = Worker(), Worker(), Worker(), Worker()
group("team", founder, [heir, member, removed])
back_up()
change(founder, "admin", "add", "team", heir.address)
change(founder, "leave", "team")
sync(founder, heir)
change(heir, "remove", "team", removed.address)
restore()
if CONTROL:
    attend(heir)
attend(founder, member)
member.send("team", "not for the removed", 8)
leaked = "not for the removed" in removed.fetch()
for _ in range(3):
    attend(founder, heir, member)
can_post, state = heir.send("team", "from the heir", 8), team(founder)["state"]
verdict(
    not leaked and can_post and state == "left",
    f"the removed read the post: {leaked}; the heir can post: {can_post}; the founder who left is {state}",
)
