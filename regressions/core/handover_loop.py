"""Four members that all reach each other serve steadily, whatever the links of the fifth.

Promise: C14, and the gaps in docs/design/replication.md. A member comes back from a restart and reaches only one of the other four:
the one that took over a shard of its. Control: it comes back and reaches none of them. Needs cc.
"""

import os
import signal
import statistics
import time

from link_faults import restart_with_firewalls, separate
from local_network import CONTROL, Worker, each, need, run, swarm, swarm_name, verdict, within

SETTLE, WATCH, SLOW = 10, 30, 1.0


def leaders() -> dict[int, int | None]:
    return {line["shard"]: line["leader"] for line in run("swarm", "show", swarm_name(), "--json").lines("shard")}


def waits(pair: tuple[Worker, Worker]) -> list[float]:
    seconds = []
    while (began := time.monotonic()) < deadline:
        pair[0].send(pair[1].address, "hello", timeout=20)
        seconds.append(time.monotonic() - began)
        time.sleep(0.5)
    return seconds


members = swarm()
restart_with_firewalls(members)
by_number = {member.listed()["node"]: member for member in members}
# Enough mailboxes to meet every shard, nearly always.
pairs = each(lambda _: (Worker(), Worker()), range(60))
time.sleep(3)

number, returning = next(iter(by_number.items()))
its_shards = [shard for shard, leader in leaders().items() if leader == number]
need(its_shards, "the node leads no shard")
returning.stop(signal.SIGTERM)
need(
    within(15, lambda: all(leaders()[shard] not in (None, number) for shard in its_shards)),
    "nobody took its shards over",
)
heirs = [leaders()[shard] for shard in its_shards]
reached = None if CONTROL else by_number[max(heirs, key=heirs.count)]
for other in members:
    if other not in (returning, reached):
        separate(returning, other)
returning.start()
time.sleep(SETTLE)

deadline = time.monotonic() + WATCH
worst = max(each(waits, pairs, len(pairs)), key=statistics.median)
median, slow = statistics.median(worst), sum(wait > SLOW for wait in worst)
verdict(
    median < SLOW,
    f"the worst mailbox's sends waited {median:.2f} s at the median; {slow} of {len(worst)} waited over {SLOW} s (load {os.getloadavg()[0]:.0f})",
)
