"""With a proxy set, `group move-posts` sends nothing through a follower that has none. Promise: L8. Control: no follower runs."""

import subprocess
import time

from devices import offline
from local_network import CONTROL, Worker, group, need, spawn, up, verdict, within
from teams import change

up()
admin, worker = Worker(), Worker()
group("first", admin, [worker])
change(admin, "create", "second", worker.address)
worker("sync").must()
change(admin, "remove", "first", worker.address)
sent = worker("send", "first", "stranded", "--wait", "--timeout", 3)
# The post is unknown, not refused, if an attempt went unanswered. Either way the outbox says why it waits.
need(sent.code in (3, 4), f"`send` exited with {sent.code}: {sent.err[-200:]}")
if sent.code == 4:
    worker("sync")
waiting = [(line["text"], line["reason"]) for line in worker("outbox").must().lines("message")]
need(waiting == [("stranded", "you are no longer in the group")], f"the post was not turned down: {waiting}")
if not CONTROL:
    spawn("--home", worker.home, "fetch", "--follow", stdout=subprocess.DEVNULL)
    time.sleep(2)
    need(offline(worker, "send", "second", "direct").code == 1, "`send` was not refused")
moved = offline(worker, "group", "move-posts", "first", "second")
came = within(8, lambda: "stranded" in admin.fetch())
verdict(not came, f"behind a dead proxy `move-posts` exits {moved.code}, and the admin has {admin.shown}")
