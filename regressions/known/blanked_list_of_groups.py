"""A worker's list of groups is mended after `accept-loss` has given up one of its records, so that a restored device finds
their groups and can sync. Promise: G6 (N405). Control: no entry is damaged."""

import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, run, verdict, within
from rig import Machine, admit, flip, found, op, settle, wait_until_beyond_repair

_, _, members = found()
worker, friend = Worker(), Worker()
# The list holds every name that was ever used, so these make its first record the largest entry.
for number in range(90):
    worker("contact", "add", f"friend {number}", friend.address).must()
for name in "first", "second":
    worker("group", "create", name, "--wait").must()
    worker("sync").must()
founder, *gone = members
numbers = [member.number() for member in gone]
time.sleep(2)
wait_for_all_copies(members)
each(Machine.stop, members)
if not CONTROL:
    flip(*founder.largest_entry())
founder.start()
op("node", "declare-lost", *numbers).must()
admit(*(Machine(f"new{n}") for n in range(4)))
need(within(60, lambda: "--yes" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes")
if not CONTROL:
    wait_until_beyond_repair()
    op("network", "accept-loss", "swarm1", "--yes")
settle("40s").must()
codes = [worker("sync", "--timeout", 20).code for _ in range(2)]
device = worker.restored()
codes.append(device("sync", "--timeout", 20).code)
groups = sorted(line["name"] for line in device("group", "list").must().lines("group"))
is_right = groups == ["first", "second"] and not any(codes)
verdict(is_right, f"syncs exit {codes}; the restored device has the groups {groups}")
