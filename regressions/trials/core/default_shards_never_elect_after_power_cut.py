#!/usr/bin/env python3
"""The smallest network, with the default of 960 shards, recovers from a power cut on disks that take 100 fsyncs a second.

The sizing guide asks for 30 operations a second for each storage node. Opening every log and electing every leader once
takes about 8 fsyncs a shard, so 80 s here. This allows 190 s. With --parallel, each fsync takes 0.2 s and none waits for another.

Promise: C16, and B2. Control: the same disks and the same power cut, in a network that was made with few shards.
"""

from fault_kit import found

import json
import signal
import sys
import time

from local_network import CONTROL, Worker, each, run, verdict, within

_, _, members = found(relays=6, expect=5 if CONTROL else 480)  # 480 is the default.
sender, *readers = each(lambda _: Worker(), range(7))
lines = "".join(json.dumps({"to": reader.address, "text": "before"}) + "\n" for reader in readers)
sender("send", "--json-lines", "--wait", stdin=lines).must()
for member in members:
    member.disk.sync_us, member.disk.one_at_a_time = (200_000, 0) if "--parallel" in sys.argv else (10_000, 1)
    member.stop(signal.SIGKILL)
    member.reboot()
for member in members:
    member.start()
began = time.monotonic()


def served():
    time.sleep(4)
    return sum(each(lambda reader: "before" in reader.shown or "before" in reader.fetch(timeout=3), readers))


is_back = within(190, lambda: served() == len(readers))
campaigns, won = (
    sum(int(it.metrics().get(f"replica_{name}_total", 0)) for it in members) for name in ("campaigns", "elections_won")
)
verdict(
    is_back,
    f"{time.monotonic() - began:.0f} s after the power cut, {sum(bool(reader.shown) for reader in readers)} of {len(readers)} readers "
    f"have their saved mail; {won} elections were won in {campaigns} campaigns; {run('network', 'status').out.splitlines()[1][:100]}",
)
