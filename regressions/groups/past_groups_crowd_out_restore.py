"""`restore` brings back a worker's one present group, however many they have been removed from. Promises: W26, G6.

Control: they have been removed from 10 groups, and not from 250.
"""

from local_network import CONTROL, Worker, need, up, verdict
from teams import change, sync, team

PAST = 10 if CONTROL else 250
up()
old_admin, admin, member = Worker(), Worker(), Worker()
member("contact", "add", "old", old_admin.address).must()
member("contact", "add", "new", admin.address).must()
for verb in "create", "remove":
    for number in range(PAST):
        old_admin("group", verb, f"mission {number}", member.address, "--timeout", 0).must()
    sync(old_admin, member)
change(admin, "create", "team", member.address)
need(admin.send("team", "hello"), "the post was not saved")
sync(member)
need("hello" in member.fetch(), "the old device does not read the group")

device = member.restored()
sync(device, device)
reads = "hello" in device.fetch()
verdict(
    reads, f"the restored device calls its only present group {team(device).get('state')!r}; it has the post: {reads}"
)
