"""Somebody who left and was added again is still a member after a loss. A restore takes both changes, and another admin changes
the group first. Everybody then only syncs, and vouches if asked. Promise: G15 (lost changes are put back), G2. Control: the admin who knows connects first."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
admin, absent, returned, other = (Worker() for _ in range(4))
group("team", admin, [absent, returned])
change(admin, "admin", "add", "team", absent.address)
sync(absent)
back_up()
change(returned, "leave", "team")
sync(admin)
change(admin, "add", "team", returned.address)
need(admin.send("team", "welcome back") and "welcome back" in returned.fetch(), "they are not back")
restore()
attend(*[admin] * CONTROL)
change(absent, "add", "team", other.address)
attend(admin, absent, admin)
said = [returned("sync").err for _ in range(2)]
attend(admin, absent)
need(admin.send("team", "after"), "the group did not go on")
verdict(
    "after" in returned.fetch(),
    f"listed: {returned.address in team(admin)['members']}; their device says {team(returned)['state']}; told of leaving: {'left' in str(said)}",
)
