"""With more groups than a courier's file reads, they take turns (CO3), and mail is called complete only as far as it is (CO7).

The worker is in 30 groups, and the device's clock is a day fast. Each group gets one post after the last link.
Two trips should bring them all, and there are five. Control: the clock is right.
"""

import glob
import subprocess
import time

from local_network import CONTROL, ROOT, Result, Worker, need, spawn, up, verdict
from owner import crash

GROUPS, TRIPS = [f"team{number}" for number in range(30)], 5
libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
need(libraries, "libfaketime is not installed")
CLOCK = {} if CONTROL else {"LD_PRELOAD": libraries[0], "FAKETIME": "+1d", "DONT_FAKE_MONOTONIC": "1"}


def in_camp(*words: object) -> Result:
    child = spawn("--home", worker.home, "--json", *words, env=CLOCK, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    out, err = child.communicate()
    crash(worker.home)
    return Result(child.returncode, out, err).must()


up()
admin, worker = Worker(), Worker()
worker("contact", "add", "admin", admin.address).must()
crash(worker.home)
for name in GROUPS:
    admin("group", "create", name, worker.address, "--wait").must()
in_camp("sync")
in_camp("sync")
time.sleep(2)
for name in GROUPS:
    need(admin.send(name, f"Order for {name}"), "a post was not saved")
saved_by = time.time()
time.sleep(2)

shown: list[str] = []
for trip in map(str, range(TRIPS)):
    in_camp("courier", "pack", ROOT / trip, "--size", 2)
    admin("courier", "carry", ROOT / trip, "--out", ROOT / "in").must()
    opened = in_camp("courier", "open", ROOT / "in" / trip)
    shown += [line["text"] for line in opened.lines("message")]
[totals] = opened.lines("opened")
verdict(
    len(shown) == len(GROUPS),
    f"{TRIPS} trips brought {len(shown)} of {len(GROUPS)} posts; the last called mail complete to after they were saved: "
    f"{(totals['complete_to'] or 0) / 1000 > saved_by}, and said that more waits: {totals['has_more']}",
)
