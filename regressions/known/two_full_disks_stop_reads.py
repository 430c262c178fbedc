#!/usr/bin/env python3
"""Reads go on when a member crashes while a minority of the disks is full. Promise: C20. Control: no disk is filled."""

import own_mounts  # noqa: F401

from local_network import CONTROL, Worker, each, need, verdict
from rig import found, noise, op

_, _, members = found(disk="300m")
pairs = each(lambda _: (Worker(), Worker()), range(24), 4)
for member in [] if CONTROL else members[:2]:
    member.fill_disk()
for _ in range(4):
    need(all(each(lambda pair: pair[0].send(pair[1].address, noise(3000)), pairs)), "two full disks stopped the sends")
members[2].stop(9)
failed = sum(each(lambda pair: pair[1]("fetch", "--timeout", 20).code != 0, pairs, 24))
op("network", "status")
verdict(not failed, f"{failed} of {len(pairs)} fetches failed with four members running")
