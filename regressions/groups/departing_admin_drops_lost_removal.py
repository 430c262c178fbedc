"""After a loss, a removed person reads no new post once every admin has vouched. An admin removes them, steps down and leaves.
A restore takes that, and the other admin, who was away, has an addition queued. Everybody only syncs, and vouches if asked. Promise: G4, G15.
Control: the admin leaves without stepping down first."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
remover, absent, member, removed, other = (Worker() for _ in range(5))
group("team", remover, [absent, member, removed])
change(remover, "admin", "add", "team", absent.address)
sync(absent)
back_up()
change(remover, "remove", "team", removed.address)
if not CONTROL:
    change(remover, "admin", "remove", "team", remover.address)
change(remover, "leave", "team")
absent("group", "add", "team", other.address, "--timeout", 0).must()
restore()
codes = attend(*2 * [absent, remover] + [absent, member])
is_saved = member.send("team", "not for the removed", 8)
verdict(
    "not for the removed" not in removed.fetch(),
    f"syncs exit {codes}; saved: {is_saved}; listed again: {removed.address in team(absent)['members']}; the removed has {removed.shown}",
)
