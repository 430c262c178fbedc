"""A member's invitation and three later posts expire while they are away. They fetch, and are then invited again. The three posts
are reported as missed. Promise: W13. Control: they are invited again before that fetch."""

from local_network import CONTROL, Worker, need, run, up, verdict, within
from teams import change, team

up()
run("network", "set", "--retention", "20s", "--yes").must()
admin, member = Worker(), Worker()
member("contact", "add", "admin", admin.address).must()
member("sync").must()
change(admin, "create", "team", member.address)
for number in range(3):
    need(admin.send("team", f"post {number}"), "a post was not saved")
clock = Worker()
need(admin.send(clock.address, "last"), "a text was not saved")
need(within(90, lambda: not clock.restored().fetch()), "the posts never expired")


def missed() -> int:
    fetched = member("fetch").must()
    need(not fetched.lines("message"), "a post had not expired")
    fetched.out = fetched.err
    return sum(line["count"] for line in fetched.lines("expired"))


counts = [0 if CONTROL else missed()]
change(admin, "add", "team", member.address)
counts += [missed(), missed()]
need(team(member), "the member never got the group")
verdict(sum(counts) >= 4, f"one invitation and three posts expired; the fetches reported {counts}")
