#!/usr/bin/env python3
"""If the founder comes back with an empty disk in the refill, every shard goes on from the other survivor, even one that has
moved away from it meanwhile (N230). Promises: O11, B6. Control: the founder is declared lost first."""

import shutil
import signal
import time

from fleet import found, op, settle
from local_network import CONTROL, need, within
from refill import admit, begin_refill, lose, mend_and_judge, swarms

readers, founder, _ = begin_refill(found()[2])
op("network", "set", "--copy-bytes-per-second", 20_000)
admit(f"u{n}" for n in range(7))
need(within(30, lambda: len(swarms()) == 2), "no second swarm was formed")
time.sleep(4)
if CONTROL:
    lose([founder])
    time.sleep(10)
founder.switch_off(signal.SIGKILL)
shutil.rmtree(founder.folder / "data")
founder.start()
# Time for the survivor to take its logs back.
settle("20s")
mend_and_judge(readers)
