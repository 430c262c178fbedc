"""A member's first device fetches an invitation and drops it. Three posts expire while the second is away, and the member is invited again.
The second device is told of the three. Promise: W13; N801's case, with a drop in place of the expiry. Control: no second invitation."""

from local_network import CONTROL, Worker, need, run, up, verdict, within
from teams import change, team

up()
run("network", "set", "--retention", "20s", "--yes").must()
admin, first = Worker(), Worker()
second = first.restored()
for device in first, second:
    device("contact", "add", "admin", admin.address).must()
    device("sync").must()
change(admin, "create", "team", first.address)
first("sync").must()
first("drop").must()
for number in range(3):
    need(admin.send("team", f"post {number}"), "a post was not saved")
clock = Worker()
need(admin.send(clock.address, "last"), "a text was not saved")
need(within(90, lambda: not clock.restored().fetch()), "the posts never expired")
if not CONTROL:
    change(admin, "add", "team", first.address)
told = []
for _ in range(2):
    fetched = second("fetch").must()
    fetched.out = fetched.err
    told += [(kind, line["count"]) for kind in ("expired", "dropped") for line in fetched.lines(kind)]
need(team(second), "the second device never got the group")
verdict(
    sum(count for _, count in told) >= 4,
    f"one invitation was dropped and three posts expired; the second device was told {told}",
)
