#!/usr/bin/env python3
"""Mail goes on while one member of five comes back on an empty disk, in the smallest network with the default of 960 shards.

Each disk takes 100 fsyncs a second, where the sizing guide asks for 30 operations. The member is first away until the others
have taken its shards over, so no election is needed when it returns. A send may wait 15 s.

Promises: C14, C22, and "mail comes first at the disk". Control: the member comes back on its own disk, after a reboot.
"""

from fault_kit import found

import signal
import time

from local_network import CONTROL, Worker, each, need, run, verdict, within

_, _, members = found(relays=6, expect=480)  # 480 is the default.
gone, *others = members
pairs = each(lambda _: (Worker(), Worker()), range(4))
gone.stop(signal.SIGKILL)
gone.reboot() if CONTROL else gone.wipe()
time.sleep(10)
for member in members:
    member.disk.sync_us, member.disk.one_at_a_time = 10_000, 1
need(all(sender.send(reader.address, "before") for sender, reader in pairs), "four members did not serve")


def elections():
    return sum(int(member.metrics().get("replica_elections_won_total", 0)) for member in others)


elections_before = elections()
gone.start()
ends_at, statuses = time.monotonic() + 45, set()


def longest_wait(pair):
    longest = 0
    while (began := time.monotonic()) < ends_at:
        sender, reader = pair
        if not sender.send(reader.address, "meanwhile", timeout=60):
            within(60, lambda: not sender("outbox").lines("message") and sender("sync", "--timeout", 5).code == 0)
        longest = max(longest, time.monotonic() - began)
        statuses.add(run("network", "status").out.split(":")[0])
        time.sleep(1)
    return longest


waits = sorted(round(wait) for wait in each(longest_wait, pairs))
verdict(
    waits[-1] <= 15,
    f"with four sound members, the senders' longest waits were {waits} s; those four won {elections() - elections_before} "
    f"elections meanwhile, and the status was {' and '.join(sorted(statuses))}",
)
