"""After a loss, `group join` has the worker's posts go without waiting for the other admins, as the refusal and the manual say. Here
the worker is an admin who once restored a second device. Promise: commands.md (`group join`), W1. Control: they have one device."""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore
from teams import change, sync, team

up()
admin, absent = Worker(), Worker()
group("team", admin, [absent])
change(admin, "admin", "add", "team", absent.address)
if not CONTROL:
    sync(admin.restored(), admin)
back_up()
restore()
sync(admin)
admin("send", "team", "cannot wait", "--timeout", 0).must()
joined, synced = admin("group", "join", "team", "--wait"), admin("sync")
verdict(synced.code == 0, f"`group join --wait` exits {joined.code}, then sync {synced.code}: {team(admin)['waiting']}")
