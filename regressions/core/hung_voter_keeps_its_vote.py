#!/usr/bin/env python3
"""In a swarm of six, a member whose disk has hung for over a minute counts as away, so three of the other five serve. Promises: C14, O26.
Control: that member is killed instead."""

import signal
import time

from disk_faults import restart_with_disk
from local_network import CONTROL, NET, Node, Worker, each, need, run, verdict

run("local", "up", "--dir", NET, "--nodes", 10).must()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
members = [node for node in nodes if node.card["role"] == "storage"]
need(len(members) == 6, f"there are {len(members)} storage nodes")
for node in nodes:
    node.start()
run("network", "status", "--wait", "40s").must()
disk = restart_with_disk(members[0])
pairs = each(lambda _: (Worker(), Worker()), range(8))


def send_all(timeout):
    return each(lambda pair: pair[0].send(pair[1].address, "hello", timeout), pairs).count(False)


if CONTROL:
    members[0].stop()
else:
    disk.syncs_hang = 1
for _ in range(16):
    need(send_all(15) == 0, "one absent member stopped the sends")
    time.sleep(5)
print(run("network", "status").out)
for member in members[1:3]:
    member.stop(signal.SIGKILL)
unsaved = send_all(40)
print(run("network", "status").out)
verdict(
    not unsaved,
    f"{unsaved} of {len(pairs)} sends were not saved in 40 s by three sound members, 80 s after the first went away",
)
