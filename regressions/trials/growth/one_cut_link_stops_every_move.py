#!/usr/bin/env python3
"""One new node cannot reach one old member, as after a forgotten firewall rule. Every other link works.

A member of the one swarm is lost, and the new node replaces it. Within 100 s it must have the shards of the three members
that it can reach, which are most of the 960. With `--growth`, five new nodes form a second swarm instead, and the status
must not be Healthy unless most of the 480 shards due have moved.

Promises: C22, C24, C33, SD2 ("repair never starves") and O4. Control: the link is not cut.
"""

from fault_kit import cut
from growth_kit import found, join, machines, power_off

import sys

from local_network import CONTROL, need, run, verdict, within

IS_GROWTH = "--growth" in sys.argv
_, _, (first, *_, last) = found()
new = machines("s", "storage", range(6, 11 if IS_GROWTH else 7))
if not CONTROL:
    cut(first, new[0])
if not IS_GROWTH:
    number = last.number()
    power_off([last])
    need(within(60, lambda: run("node", "declare-lost", number).code == 0), "the member was not declared lost")
join(new)
due, counts = 480 if IS_GROWTH else 960, []


def has_most():
    counts.append(len({path.parent for path in new[0].data.glob("groups/*/*.segment")}))
    return counts[-1] > due / 2


is_done = within(100, has_most)
need(is_done or counts[-1] == counts[-60], f"the moves are slow, but go on: {counts[::10]}")
status = run("network", "status")
said = " ".join(
    line for line in status.out.splitlines() if line.startswith(("!", "Healthy", "Degraded")) or "moving" in line
)
verdict(
    is_done or IS_GROWTH and status.code != 0,
    f"the new node has {counts[-1]} of the {due} shards due{'' if is_done else ', and got none in the last minute'}; the status: {said}",
)
