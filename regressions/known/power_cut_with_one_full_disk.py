#!/usr/bin/env python3
"""A swarm of five recovers from a power cut although one member's disk is full, at the latest after `replace_after`. Promises: C16, C20.
Control: that disk is not filled. With --dead the member stays off instead, which passes too."""

import own_mounts  # noqa: F401
import signal
import sys

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import found, noise, op

REPLACE_AFTER, PATIENCE = 15, 75
_, _, members = found(disk="300m", settings=("--replace-after", f"{REPLACE_AFTER}s"))
pairs = each(lambda _: (Worker(), Worker()), range(8))
if not CONTROL and "--dead" not in sys.argv:
    members[0].fill_disk()
# Enough for every log to need another page of the disk.
for _ in range(8):
    need(all(each(lambda pair: pair[0].send(pair[1].address, noise(3000)), pairs)), "one full disk stopped the sends")
for member in members:
    member.tell(signal.SIGKILL)
for member in members:
    member.stop()
    member.reboot()
for member in members["--dead" in sys.argv :]:
    member.start()


def unread():
    return sum(each(lambda pair: pair[1]("fetch", "--timeout", 5).code != 0, pairs))


within(PATIENCE, lambda: not unread())
op("network", "status")
unsaved, failed = sum(each(lambda pair: not pair[0].send(pair[1].address, "after", 8), pairs)), unread()
if unsaved:
    op("node", "declare-lost", members[0].number())
verdict(
    not unsaved and not failed,
    f"{unsaved} of {len(pairs)} sends and {failed} fetches failed, with four sound members, after up to {PATIENCE} s",
)
