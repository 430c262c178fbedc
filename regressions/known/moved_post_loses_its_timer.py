"""A post is written under a timer, and `group move-posts` sends it to a group that has none. "Each message keeps the timer that its
author saw" (docs/reference/device.md), so it must still disappear.

--control: the post is not moved.
"""

from local_network import CONTROL, Worker, group, need, up, verdict

up()
admin, member = Worker(), Worker()
group("old", admin, [member])
admin("group", "create", "new", member.address, "--wait").must()
admin("timer", "old", "1h").must()
queued = admin("send", "old", "Case 17", "--timeout", 0).must().lines("sent")[0]
need(queued["disappears_after"] == 3600, "the post had no timer")
said = "" if CONTROL else admin("group", "move-posts", "old", "new", "--wait").must().err
admin("sync").must()
[got] = member("fetch").must().lines("message")
verdict(
    got["disappears_after"] == 3600,
    f"it came in {got['group']} with the timer {got['disappears_after']}; warnings: {said!r}",
)
