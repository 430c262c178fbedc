"""`sync` exits 3 for a queued change that was rejected, though `status` ran before it. Promises: W15, N970. Control: no `status`."""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync

up()
admin, deputy, newcomer = Worker(), Worker(), Worker()
group("team", admin, [deputy])
change(admin, "admin", "add", "team", deputy.address)
sync(deputy)
change(admin, "admin", "remove", "team", deputy.address)
deputy("group", "add", "team", newcomer.address, "--timeout", 0).must()
need(deputy.send("team", "welcome"), "the post was not saved")
if not CONTROL:
    deputy("status").must()
synced = deputy("sync")
verdict(synced.code == 3, f"every command before it exited 0, and `sync` exits {synced.code}")
