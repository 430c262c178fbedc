#!/usr/bin/env python3
"""One member of six has had a full disk for over a minute, while 30 mailboxes get mail. A seventh node joins, with an empty disk.

It must get most of the 240 shards within a minute.

Promises: C33 and C22. Control: no disk is full.
"""

from growth_kit import Load, found, join, machines

import time

from local_network import CONTROL, need, run, verdict, within

_, _, members = found(storage=6, expect=120, disk="400m")
load = Load(readers=30, gap=4)
if not CONTROL:
    members[-1].fill_disk()
time.sleep(85)
(new,), counts = join(machines("s", "storage", [7])), []


def has_most():
    counts.append(len({path.parent for path in new.data.glob("groups/*/*.segment")}))
    return counts[-1] > 120


is_done = within(60, has_most)
need(is_done or counts[-1] == counts[-30], f"the moves are slow, but go on: {counts[::10]}")
moving = " ".join(line for line in run("network", "status").out.splitlines() if "moving" in line)
verdict(
    is_done,
    f"the new member has {counts[-1]} of 240 shards{'' if is_done else ', and got none in the last 30 s'}; the status: {moving}",
)
