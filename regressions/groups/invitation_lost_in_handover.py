"""After a loss every member is invited again. An admin adds somebody and hands the group over; a restore takes the invitation;
the heir connects first, and then everybody does. Promise: G2, G5, groups.md ("invites every member again").
Control: the former admin connects first."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
founder, heir, newcomer = Worker(), Worker(), Worker()
group("team", founder, [heir])
change(founder, "admin", "add", "team", heir.address)
sync(heir)
back_up()
change(founder, "add", "team", newcomer.address)
change(founder, "leave", "team")
restore()
attend(*[heir] * (not CONTROL), founder, heir, founder, heir)
need(newcomer.address in team(heir)["members"] and heir.send("team", "welcome"), "the group did not go on")
attend(founder, heir)
code = newcomer("sync").code
verdict(
    "welcome" in newcomer.fetch(),
    f"the newcomer is listed; their sync exits {code}, with the group: {bool(team(newcomer))}",
)
