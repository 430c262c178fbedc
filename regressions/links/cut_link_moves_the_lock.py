"""Two followers on one home and one link, which keeps being cut, do not take the upload from each other again and again.
Each takeover gives up what is in flight. Promise: L6. Control: the link is as slow, and never cut."""

from own_wire import UP, Wire

import os
import time

from link_tools import Follower, load
from local_network import CONTROL, ROOT, Worker, each, need, up, verdict
from owner import owner_of

FILE_BYTES, ON, OFF, SECONDS = 160_000, 5, 10, 150
up()
(ROOT / "file").write_bytes(os.urandom(FILE_BYTES))


def takeovers(wire: Wire) -> int:
    worker, friend = Worker(), Worker()
    friend("send", worker.address, "--file", ROOT / "file", "--wait").must()
    worker("send", friend.address, "--file", ROOT / "file", "--timeout", 0).must()
    began, owners = time.monotonic(), set()
    wire.drops = lambda way, packet: not CONTROL and (time.monotonic() - began) % (ON + OFF) > ON
    with wire.inside():
        followers = [Follower(worker) for _ in range(2)]
    while time.monotonic() < began + SECONDS and worker("outbox").must().out:
        time.sleep(1)
        owners.add(owner_of(worker.home))
    count = len(owners - {None}) - 1
    print(
        f"{count} takeovers in {time.monotonic() - began:.0f} s; {wire.bytes[UP] / FILE_BYTES:.1f} times the file sent"
    )
    for follower in followers:
        follower.process.kill()
    return count


counts = each(takeovers, [Wire(0.6, 10e3, 10e3, 0.01) for _ in range(4)])
need(min(counts) >= 0, "no owner of a home was seen")
verdict(max(counts) <= 2, f"takeovers on four devices: {counts} ({load()})")
