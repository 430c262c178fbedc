"""Time in which a swarm has no quorum does not count against its mail, also when the absent members are paused and not killed.

Promise: C4 (N153 by another trigger). Three of five members are frozen for longer than the retention, as by `docker pause`.
Control: they are killed instead. Needs `known/rig.py`.
"""

import signal
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import found

RETENTION, OUTAGE = 30, 40
_, _, members = found(settings=("--retention", f"{RETENTION}s"))
pairs = each(lambda _: (Worker(), Worker()), range(30))
began = time.monotonic()
need(all(each(lambda pair: pair[0].send(pair[1].address, "saved"), pairs)), "a send was not saved")
served = time.monotonic() - began
for member in members[:3]:
    member.stop(signal.SIGKILL) if CONTROL else member.tell(signal.SIGSTOP)
time.sleep(OUTAGE)
began = time.monotonic()
for member in members[:3]:
    member.start() if CONTROL else member.tell(signal.SIGCONT)
time.sleep(5)
each(lambda pair: within(3, lambda: pair[1].fetch(timeout=3)), pairs, len(pairs))
served += time.monotonic() - began
need(served < RETENTION - 5, "the machine is too slow")
gone = sum(not reader.shown for _, reader in pairs)
verdict(
    not gone,
    f"{gone} of {len(pairs)} messages expired, after at most {served:.0f} s of their {RETENTION} with a quorum",
)
