"""After a loss, posts go once each admin has vouched. A member saw a removal and not that the person was added again; a restore
lost both, and another admin changed the group first. Promise: G15, promises.md. Control: the member has seen both."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
admin, absent, member, returned, other = (Worker() for _ in range(5))
group("team", admin, [absent, member, returned])
change(admin, "admin", "add", "team", absent.address)
sync(absent)
back_up()
change(admin, "remove", "team", returned.address)
sync(member)
change(admin, "add", "team", returned.address)
sync(*[member] * CONTROL)
restore()
change(absent, "add", "team", other.address)
attend(admin, absent, admin, member)
verdict(member.send("team", "report", 8), f"every admin has vouched; the post: {team(member)['waiting'] or 'saved'}")
