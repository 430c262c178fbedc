"""After `group add --wait` exits 0 naming nobody as uninvited, the newcomer gets the group's posts. Promises: G3, G1.

Another admin had added the same person, and was switched off before their invitation left. Control: that admin did nothing.
"""

import subprocess
import time

from local_network import CONTROL, Worker, group, need, spawn, up, verdict, within
from teams import change, sync, team

up()
ann, bob = Worker(), Worker()
group("team", ann, [bob])
change(ann, "admin", "add", "team", bob.address)


def half_added() -> Worker | None:
    """Bob's laptop goes off once his change is in force. Invitations follow 0.3 to 2.5 s later."""
    newcomer, count = Worker(), team(bob)["member_count"]
    adding = spawn("--home", bob.home, "group", "add", "team", newcomer.address, stdout=subprocess.DEVNULL)
    while adding.poll() is None and team(bob)["member_count"] == count:
        time.sleep(0.01)
    adding.kill()
    adding.wait()
    time.sleep(1)
    sync(newcomer)
    return newcomer if team(bob)["member_count"] > count and not team(newcomer) else None


newcomer = Worker() if CONTROL else None
for _ in range(0 if CONTROL else 8):
    sync(bob, ann)
    if newcomer := half_added():
        break
need(newcomer, "the first invitation always got out")

added = ann("group", "add", "team", newcomer.address, "--wait")
uninvited = [person for line in added.lines("group_changed") for person in line["uninvited"]]
need(ann.send("team", "welcome"), "the post was not saved")
sync(ann)
reads = within(15, lambda: "welcome" in newcomer.fetch())
verdict(
    reads or added.code != 0 or bool(uninvited),
    f"`group add --wait` exited {added.code} with {len(uninvited)} uninvited; the newcomer {'reads the post' if reads else 'has no group and no post'}",
)
