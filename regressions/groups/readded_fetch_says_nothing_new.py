"""A `fetch` that exits 0 has every post saved 5 s before; if the group's swarm is down it exits 5. Promises: C8, B2, G1.

Members who were removed, knew it, and have been added again fetch while one of two swarms is down.
Control: they were added for the first time.
"""

import time

from fleet import swarms
from local_network import CONTROL, Worker, each, need, verdict
from teams import change, sync, team

PAIRS = 32  # One in eight has its group in the swarm that stops, and its mailbox and list of groups in the other.
stopping, *rest = swarms(18)[0]
need(rest, "there is only one swarm")


def prepare(_: int) -> Worker:
    admin, member = Worker(), Worker()
    member("contact", "add", "admin", admin.address).must()
    change(admin, "create", "team", *([] if CONTROL else [member.address]))
    if not CONTROL:
        sync(member)
        change(admin, "remove", "team", member.address)
        sync(member)
        need(team(member)["state"] == "removed", "the member did not hear of the removal")
    change(admin, "add", "team", member.address)
    need(admin.send("team", "welcome back"), "the post was not saved")
    return member


members = each(prepare, range(PAIRS), 8)
time.sleep(5)
for node in stopping:
    node.stop()
fetches = each(lambda member: member("fetch", "--timeout", 20), members, PAIRS)
done = [fetched for fetched in fetches if fetched.code == 0]
# In one run of 70, every member needs the swarm that stops. A worker with no group then shows that the other serves.
need(done or 0 in each(lambda _: Worker()("fetch", "--timeout", 20).code, range(PAIRS), PAIRS), "no fetch succeeded")
wrong = [fetched for fetched in done if "welcome back" not in fetched.out]
verdict(
    not wrong,
    f"{len(wrong)} of {len(done)} fetches that exited 0 lacked the saved post; {PAIRS - len(done)} others failed",
)
