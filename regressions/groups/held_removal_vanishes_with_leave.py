"""A removal that is held is put to its author, and is not silently given up. Promises: G9, W15, W18.

Offline, an admin removes somebody and then leaves. Another admin has meanwhile promoted that person.
Control: the admin does not leave.
"""

from local_network import CONTROL, Worker, group, up, verdict
from teams import change, sync, team

up()
ann, bob, cat = Worker(), Worker(), Worker()
group("team", ann, [bob, cat])
change(ann, "admin", "add", "team", bob.address)
sync(ann, bob)
ann("group", "remove", "team", cat.address, "--timeout", 0).must()
if not CONTROL:
    ann("group", "leave", "team", "--timeout", 0).must()
change(bob, "admin", "add", "team", cat.address)

synced = ann("sync")
sync(bob)
is_out = cat.address not in team(bob)["members"]
said = [line for line in synced.err.splitlines() if "held" in line or "not made" in line] + ann("outbox").lines("owed")
is_told = synced.code != 0 or bool(said)
verdict(
    is_out or is_told, f"`sync` exited {synced.code}; removed: {is_out}; the admin was told that it failed: {is_told}"
)
