"""Once the only admin's `group vouch --wait` has exited 0 after a loss, members' posts go. Here it is the admin's first command
since the loss. Promise: G3, W1, commands.md (`group vouch`). Control: the admin syncs first."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import sync

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
sync(admin.restored(), admin)
back_up()
restore()
need(not member.send("team", "waits"), "the post did not wait")
if CONTROL:
    sync(admin)
vouched = admin("group", "vouch", "team", "--wait")
synced = member("sync")
verdict(
    vouched.code != 0 or synced.code == 0,
    f"vouch exits {vouched.code}: {vouched.out.strip()} {vouched.err.strip()}; the member's sync exits {synced.code}",
)
