"""After a loss, the device that knows of lost changes makes them again. An admin adds somebody, appoints an heir and steps down; a
restore takes that, and another admin changes the group first. Promise: G15. Control: the admin does not step down."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
admin, absent, heir, newcomer, other = (Worker() for _ in range(5))
group("team", admin, [absent, heir])
change(admin, "admin", "add", "team", absent.address)
sync(absent)
back_up()
change(admin, "add", "team", newcomer.address)
change(admin, "admin", "add", "team", heir.address)
if not CONTROL:
    change(admin, "admin", "remove", "team", admin.address)
restore()
change(absent, "add", "team", other.address)
codes = attend(*2 * [admin, absent, heir])
now = team(absent)
found = newcomer.address in now["members"], heir.address in now["admins"], (admin.address in now["admins"]) == CONTROL
verdict(
    all(found),
    f"syncs exit {codes}; the addition, the appointment and the stepping down stand: {found}; posts wait: {now['waiting']}",
)
