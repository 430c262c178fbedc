#!/usr/bin/env python3
"""Time for which a swarm is off does not count against its mail, also if one of its five members stays on. Promise: C4.
Control: all five are off."""

import time

from local_network import CONTROL, Worker, each, need, verdict
from rig import found, settle

RETENTION = 40
_, _, members = found(settings=("--retention", f"{RETENTION}s"))
pairs = each(lambda _: (Worker(), Worker()), range(30), 4)
began = time.monotonic()
need(all(each(lambda pair: pair[0].send(pair[1].address, "hello"), pairs)), "a send was not saved")
time.sleep(1)
off = members if CONTROL else members[1:]
each(lambda member: member.stop(9), off)
ran = time.monotonic() - began
time.sleep(RETENTION + 5)
began = time.monotonic()
for member in off:
    member.start()
settle().must()
time.sleep(2)
lost = each(lambda pair: "hello" not in pair[1].fetch(), pairs).count(True)
ran += time.monotonic() - began
need(ran < RETENTION - 5, "the machine is too slow")
verdict(
    not lost,
    f"{lost} of {len(pairs)} messages were gone after the swarm had served for {ran:.0f} s of their {RETENTION}",
)
