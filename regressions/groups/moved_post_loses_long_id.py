"""A moved post that is sent again under its `--id` of over 128 bytes is shown once. Promise: B3 (N161).
Control: the ID has 128 bytes."""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync

up()
admin, member, label = Worker(), Worker(), "x" * (128 if CONTROL else 129)
group("team", admin, [member])
change(admin, "create", "next", member.address)
sync(member)
change(admin, "leave", "team", "--close")
member("send", "team", "report", "--id", label, "--timeout", 0).must()
# The post is unknown, not refused, if its guard has used the spare route.
synced = member("sync")
need(synced.code in (3, 4) and "closed the group" in synced.err, f"sync exited with {synced.code}: {synced.err[-200:]}")
change(member, "move-posts", "team", "next")
member("send", "next", "report", "--id", label, "--wait").must()
verdict(admin.fetch().count("report") == 1, f"the admin has {admin.shown}")
