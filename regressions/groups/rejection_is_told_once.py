"""`sync` does not exit 3 for a rejection that `group add --wait` has answered with. Promises: W15, N1147. Control: no change."""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync

up()
admin, deputy, newcomer = Worker(), Worker(), Worker()
group("team", admin, [deputy])
change(admin, "admin", "add", "team", deputy.address)
sync(deputy)
change(admin, "admin", "remove", "team", deputy.address)
if not CONTROL:
    need(deputy("group", "add", "team", newcomer.address, "--wait").code == 3, "the addition was not rejected")
synced = deputy("sync")
verdict(synced.code == 0, f"`sync` exits {synced.code}")
