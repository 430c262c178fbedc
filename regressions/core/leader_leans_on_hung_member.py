#!/usr/bin/env python3
"""Three sound members that reach each other serve, although a leader that has lost two of them still hears a member with a hung disk.
Promises: C14, C17, O26. Control: the member with the hung disk is killed instead. Needs cc."""

import time

from disk_faults import restart_with_disk
from link_faults import restart_with_firewalls, separate
from local_network import CONTROL, Worker, each, need, run, swarm, verdict

members = swarm()
leader, hung, _, *far = members
restart_with_firewalls([leader, *far])
disk = restart_with_disk(hung)
pairs = each(lambda _: (Worker(), Worker()), range(40), 4)


def send_all(timeout):
    return each(lambda pair: pair[0].send(pair[1].address, "hello", timeout), pairs, len(pairs)).count(False)


need(send_all(15) == 0, "the swarm never served")
# The firewall stops only new connections, so each far member restarts, while the other four serve.
for member in far:
    separate(leader, member)
    member.stop()
    member.start()
    time.sleep(4)
need(send_all(15) == 0, "the cut alone stopped the sends")
if CONTROL:
    hung.stop()
else:
    disk.syncs_hang = 1
unsaved = send_all(45)
print(run("network", "status").out)
verdict(not unsaved, f"{unsaved} of {len(pairs)} sends were not saved in 45 s")
