#!/usr/bin/env python3
"""One of five members has a hung disk, and two others lose power and return. The swarm goes on once the first is declared lost.
Promises: C16, C24, O26. Control: the first member is killed instead."""

import shutil

from disk_faults import restart_with_disk
from local_network import CONTROL, Worker, each, need, run, swarm, verdict, within

members = swarm()
run("network", "set", "--replace-after", "15s").must()
disk = restart_with_disk(members[0])
pairs = each(lambda _: (Worker(), Worker()), range(8))


def send_all(timeout):
    return each(lambda pair: pair[0].send(pair[1].address, "hello", timeout), pairs).count(False)


if CONTROL:
    members[0].stop()
else:
    disk.syncs_hang = 1
need(send_all(15) == 0, "one absent member stopped the sends")
need(within(40, lambda: members[0].listed()["state"] == "lost"), f"it was never declared lost: {members[0].listed()}")
for member in members[1:3]:
    member.stop()
for member in members[1:3]:
    shutil.rmtree(member.runtime)
    member.start()
unsaved = send_all(60)
print(run("network", "status").out)
verdict(
    not unsaved,
    f"{unsaved} of {len(pairs)} sends were not saved in 60 s by four sound members, with the fifth declared lost",
)
