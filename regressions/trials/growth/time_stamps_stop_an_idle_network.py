#!/usr/bin/env python3
"""An almost idle network with no fault keeps saving mail, long after the operator has run `swarmpost check` once.

It has six storage nodes and the default 960 shards. Each disk takes 30 fsyncs a second, as the sizing guide asks. They are
slowed only once the check's own mail has been saved and stamped. A send may wait 10 s.
The retention is a day, so that the stamps come every two minutes. `--default-retention` keeps 14 days, and takes 24 minutes.

Promises: SD1, C14 and O4. Control: nobody runs `check`.
"""

import os
import sys

IS_LONG = "--default-retention" in sys.argv
os.environ.setdefault("SECONDS_MAX", "1700" if IS_LONG else "420")

from growth_kit import Load, found, slow

import time

from local_network import CONTROL, run, verdict
from rig import say

_, _, members = found(storage=6, settings=() if IS_LONG else ("--retention", "1d"))
load = Load(readers=2, gap=4)
if not CONTROL:
    run("check").must()
checked_at = time.monotonic()
time.sleep(95 if IS_LONG else 70)
slow(members, 30)
load.waits()
statuses, longest = set(), (0, 0)
while time.monotonic() < checked_at + (1420 if IS_LONG else 260):
    syncs = members[0].disk.syncs
    time.sleep(8)
    statuses.add(status := run("network", "status").out.split(":")[0])
    longest = max(longest, (wait := load.waits()["save"], round(time.monotonic() - checked_at)))
    if wait > 2:
        say(f"{status}; a send has waited {wait} s; {members[0].disk.syncs - syncs} fsyncs")
verdict(
    longest[0] <= 10,
    f"with no fault and one send in 2 s, the longest wait was {longest[0]} s, {longest[1]} s after the check, "
    f"and the status was {' and '.join(sorted(statuses))}",
)
