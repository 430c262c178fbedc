#!/usr/bin/env python3
"""Mail goes on while one member of six stays off, in a network with the default of 960 shards.

Each disk takes 100 fsyncs a second, where the sizing guide asks for 30 operations. They are slowed only after the others have
taken the member's shards over, so no election is needed. A send may wait 10 s.

Promises: C14, C22, S1 and SD1. Control: the swarm has five members, so the absent one is not made a learner after a minute.
"""

from growth_kit import Load, found, power_off, slow

import time

from local_network import CONTROL, need, run, verdict

_, _, (gone, *others) = found(storage=5 if CONTROL else 6)
load = Load(readers=6, gap=4)
power_off([gone])
left_at = time.monotonic()
time.sleep(20)
slow(others, 100)
load.waits()
time.sleep(25)
before = load.waits()["save"]
need(before < 3, f"sends waited {before} s before the minute was over")
syncs, statuses = others[0].disk.syncs, set()
while time.monotonic() < left_at + 130:
    statuses.add(run("network", "status").out.split(":")[0])
    time.sleep(3)
after = load.waits()["save"]
verdict(
    after <= 10,
    f"with one member off, a send waited at most {before} s in the first minute and {after} s after it; a disk made "
    f"{others[0].disk.syncs - syncs} fsyncs, and the status was {' and '.join(sorted(statuses))}",
)
