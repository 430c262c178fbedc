"""Somebody whose own mail has expired unread joins a group. The posts that expired before then are not reported as missed.
Promise: W13 (N27). Control: none of their mail has expired."""

from local_network import CONTROL, Worker, need, run, up, verdict, within
from teams import change, team

up()
run("network", "set", "--retention", "20s", "--yes").must()
admin, member = Worker(), Worker()
member("contact", "add", "admin", admin.address).must()
member("sync").must()
change(admin, "create", "team")
for number in range(3):
    need(admin.send("team", f"post {number}"), "a post was not saved")
need(CONTROL or admin.send(member.address, "unread"), "a text was not saved")


def has_expired() -> bool:
    """Each shard has a clock of its own, so only these two mailboxes can say."""
    spare = admin.restored()
    spare("sync").must()
    return not spare("history", "team").must().lines("message") and not member.restored().fetch()


need(within(90, has_expired), "the mail never expired")
change(admin, "add", "team", member.address)


def missed() -> int:
    fetched = member("fetch").must()
    fetched.out = fetched.err
    return sum(line["count"] for line in fetched.lines("expired"))


own, counted = int(not CONTROL), missed() + missed()
need(team(member), "the member never got the group")
verdict(counted == own, f"{own} of their own expired, and no post since they joined; {counted} were reported")
