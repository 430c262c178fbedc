"""If the founder loses its disk in the refill after `accept-loss`, the shards go on from the other survivor, even if that has
just been restarted. Promises: O11, B6. Control: it is not restarted."""

import shutil
import signal

from fleet import found, op, settle
from local_network import CONTROL, need, within
from refill import begin_refill, mend_and_judge, set_aside

readers, founder, survivor = begin_refill(found()[2])
founder.switch_off(signal.SIGKILL)
shutil.rmtree(founder.folder / "data")
founder.start()
need(within(60, lambda: "accept the loss" in op("network", "status").out), "the shards are not stranded again")
settle("10s")
if not CONTROL:
    before = set_aside(survivor)
    survivor.stop()
    survivor.start()
    within(10, lambda: set_aside(survivor) > before)
mend_and_judge(readers)
