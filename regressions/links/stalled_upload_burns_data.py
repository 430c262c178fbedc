"""A link that begins to lose all full packets, and passes small ones, costs a follower no more than the retry budget.

Promise: L2 (300 kB in the first minute and 1 MB an hour after, "whatever fails"). A 100 kB file is queued, and its first try
is allowed on top. Only the bytes that leave the device are counted. Control: the link loses every packet.
"""

from own_wire import UP, Wire

import os
import time

from link_tools import Follower, load, network
from local_network import CONTROL, ROOT, Worker, need, verdict

FILE_BYTES, SECONDS = 100_000, 120
ALLOWED = 300_000 + 1_000_000 + int(1.2 * FILE_BYTES)

network()
worker, friend, wire = Worker(), Worker(), Wire(0.1, 60e3, 120e3)
with wire.inside():
    follower = Follower(worker)
need(friend.send(worker.address, "first") and follower.wait(["first"], 15), "the follower never worked")
time.sleep(5)
wire.drops = lambda way, packet: CONTROL or len(packet) > 1200
before = wire.bytes[UP]
(ROOT / "file").write_bytes(os.urandom(FILE_BYTES))
worker("send", friend.address, "--file", ROOT / "file", "--timeout", 0).must()
time.sleep(60)
first = wire.bytes[UP] - before
time.sleep(SECONDS - 60)
spent = wire.bytes[UP] - before
need(follower.process.poll() is None, "the follower ended")
verdict(
    first <= ALLOWED - 1_000_000 and spent <= ALLOWED,
    f"the device sent {first // 1000} kB in the first minute and {(spent - first) // 1000} kB in the second, "
    f"for a file of {FILE_BYTES // 1000} kB ({load()})",
)
