"""A leave takes effect when an admin next connects, also from a device restored from the phrase. Promise: G12.

The group is older than the admin's waiting mail: its invitation has been dropped, or with --expired has expired.
Control: the admin connects from the old device.
"""

import sys
import time

from local_network import CONTROL, Worker, each, group, need, run, up, verdict, within
from teams import change, sync, team

GROUPS = 6  # It is a race between the admin's mailbox and their list of groups.
EXPIRED = "--expired" in sys.argv


def found(_: int) -> tuple[Worker, Worker, Worker]:
    admin, leaver, other = Worker(), Worker(), Worker()
    group("team", admin, [leaver, other])
    sync(admin)
    if not EXPIRED:
        admin("drop").must()
    return admin, leaver, other


def stays(people: tuple[Worker, Worker, Worker]) -> bool:
    admin, leaver, other = people
    change(leaver, "leave", "team")  # Exit 0: the notice is saved. The leaver never connects again.
    device = admin if CONTROL else admin.restored()
    for _ in range(3):
        sync(device)
        time.sleep(2)
    need(team(device).get("you_are_admin"), "the admin's device did not find the group")
    sync(other)
    return leaver.address in team(other)["members"]


up()
groups = each(found, range(GROUPS))
if EXPIRED:
    run("network", "set", "--retention", "10s", "--yes").must()
    need(within(120, lambda: '"expired"' in groups[-1][0].restored()("fetch").err), "nothing expired")
    time.sleep(15)
    run("network", "set", "--retention", "14d").must()
    time.sleep(5)
stayed = sum(each(stays, groups))
verdict(not stayed, f"{stayed} of {GROUPS} leavers are still members after 3 syncs of their admin")
