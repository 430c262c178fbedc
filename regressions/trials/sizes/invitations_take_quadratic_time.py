"""An invitation costs an admin's device about the same, however many others wait.

A group may have 65,536 members, and docs/protocol/groups.md has one of 60,000 made in 174 s by a debug build. The measure is the
CPU time of the home's owner for each invitation that it sends, in a group of 2,000 and in one of 40,000. The control has a
second group of 2,000.
"""

import os

os.environ["TMPDIR"] = "/dev/shm"

import subprocess
import time
from pathlib import Path

from local_network import CONTROL, Worker, need, spawn, up, verdict, within
from made_up import address
from owner import crash, owner_of

SMALL, LARGE, TIMES_MAX = 2000, 2000 if CONTROL else 40_000, 3


def waiting(admin: Worker) -> int:
    return int(admin("status").must().lines("status")[0]["owed"])


def seconds(admin: Worker) -> float:
    fields = Path(f"/proc/{owner_of(admin.home)}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def milliseconds_each(members: int) -> float:
    admin, people = Worker(), "".join(address() + "\n" for _ in range(members))
    admin("group", "create", "Everybody", "--from", "-", "--timeout", 0, stdin=people).must()
    page = spawn("--home", admin.home, "fetch", "--follow", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(within(200, lambda: waiting(admin) > members / 2), "the group was not made")
    count, spent = waiting(admin), seconds(admin)
    time.sleep(8)
    spent, count = seconds(admin) - spent, count - waiting(admin)
    crash(admin.home, page.pid)
    need(count > 0, "no invitation was sent")
    return 1000 * spent / count


up()
small, large = milliseconds_each(SMALL), milliseconds_each(LARGE)
verdict(
    large < TIMES_MAX * small,
    f"an invitation takes {small:.1f} ms of CPU among {SMALL}, and {large:.1f} ms among {LARGE}",
)
