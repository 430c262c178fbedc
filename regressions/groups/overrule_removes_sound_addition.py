"""An addition that an admin in good standing makes after a loss, with `--wait` 0, is not undone in silence. The restore had taken a third admin's
leave. Promise: G3, G9. Control: that admin has not left."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, events, sync, team

up()
founder, leaver, absent, newcomer = (Worker() for _ in range(4))
group("team", founder, [leaver, absent])
change(founder, "admin", "add", "team", leaver.address, absent.address)
sync(leaver, absent)
back_up()
change(*((founder, "rename", "team", "team") if CONTROL else (leaver, "leave", "team")))
sync(founder)
restore()
change(absent, "add", "team", newcomer.address)
attend(newcomer)
codes = attend(*2 * [founder, leaver, absent])
need(founder.send("team", "after"), "the group did not go on")
verdict(
    "after" in newcomer.fetch(),
    f"syncs exit {codes}; the newcomer is {team(newcomer)['state']}; the log ends {[kind for kind, _ in events(absent)][-3:]}",
)
