"""If the founder dies in the refill after `accept-loss`, the shards go on from the other survivor, even if the refill has found
that one's disk full. Promises: O11, B6, C20. Control: its disk has room."""

import own_mounts  # noqa: F401

import contextlib
import os
import time

from fleet import op, settle
from local_network import CONTROL
from refill import admit, begin_refill, lose, mend_and_judge
from small_disks import found_on

readers, founder, survivor = begin_refill(found_on("250m"))
filler = survivor.folder / "data" / "other-program"
with open(filler, "wb") as file, contextlib.suppress(OSError):
    # All at once, so that a write of the refill fails before the node has noticed.
    for _ in range(0 if CONTROL else 100):
        room = os.statvfs(filler)
        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, room.f_bavail * room.f_frsize)
time.sleep(5)
lose([founder])
admit(["u"])
# Time for the survivor to take its logs back.
settle("15s")
op("network", "accept-loss", "swarm1", "--yes", "--timeout", "10s")
filler.unlink()
mend_and_judge(readers)
