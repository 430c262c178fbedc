"""An admin sets a group's timer, promotes a successor and steps down, and only then posts. Others hear of a timer with its setter's
next message (T2), so all members must then write under one timer. N3226.

--control: the admin posts before stepping down.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from office import sync

up()
admin, successor, member = Worker(), Worker(), Worker()
group("clinic", admin, [successor, member])
admin("timer", "clinic", "1h").must()
if CONTROL:
    need(admin.send("clinic", "before"), "a post was not saved")
admin("group", "admin", "add", "clinic", successor.address, "--wait").must()
admin("group", "admin", "remove", "clinic", admin.address, "--wait").must()
need(admin.send("clinic", "after"), "a post was not saved")
sync(successor, member)
need(successor.send("clinic", "taking over"), "a post was not saved")
sync(admin, member)
timers = [
    one("send", "clinic", "Case 17", "--wait").must().lines("sent")[0]["disappears_after"]
    for one in (admin, successor, member)
]
verdict(len(set(timers)) == 1, f"the former admin's, the successor's and a member's posts have timers {timers}")
