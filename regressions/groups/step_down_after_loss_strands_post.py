"""An announcement that was queued before stepping down is sent, though the swarm has had a loss. Promise: G13 (N44).
Control: the nodes are not restored."""

from devices import offline
from local_network import CONTROL, Worker, each, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
first, second, member = everybody = Worker(), Worker(), Worker()
each(lambda one: one("contact", "add", "first", first.address).must(), [second, member])
change(first, "create", "team", second.address, member.address, "--announce")
change(first, "admin", "add", "team", second.address)
sync(*everybody)
back_up()
first("send", "team", "my last notice", "--timeout", 0).must()
offline(first, "group", "admin", "remove", "team", first.address).must()
if not CONTROL:
    restore()
for _ in range(3):
    attend(*everybody)
verdict(
    "my last notice" in member.fetch(), f"the member has {member.shown}; the author's sync exits {first('sync').code}"
)
