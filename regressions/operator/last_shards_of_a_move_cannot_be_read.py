"""The operator moves to new storage machines, as the guide says, and nothing fails. "Mail keeps flowing while it moves" (B2, B7, C8),
also in a shard that is still being copied when most others have arrived. A slow pace stands in for 27 GB on each node.

--control: only two of the five are replaced, at the same pace.
--three: three of five are replaced, and the two that stay are then killed. All three old ones still vote.
"""

import os
import signal
import sys
import time

from fleet import Machine, found, op, run, say
from local_network import CONTROL, ROOT, Worker, each, need, verdict, within

COUNT = 2 if CONTROL else 3 if "--three" in sys.argv else 5
_, _, old = found()
sender, reader = Worker(), Worker()
(ROOT / "file").write_bytes(os.urandom(12_000_000))
sender("send", reader.address, "file", "--file", ROOT / "file", "--keep-location", "--wait", "--timeout", 90).must()
need(reader.fetch(90), "mail does not flow")
op("network", "set", "--copy-bytes-per-second", 100_000).must()
new = [Machine(f"t{n}", "storage") for n in range(COUNT)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
op("node", "retire", *(word for one in old[:COUNT] for word in ("--host", one.name)), "--no-wait").must()


def moving() -> int:
    swarms = [f"swarm{line['swarm']}" for line in run("swarm", "list", "--json").lines("swarm")]
    return sum(bool(one["moving"]) for name in swarms for one in run("swarm", "show", name, "--json").lines("shard"))


need(within(20, lambda: moving() > 3) and within(90, lambda: moving() <= 3), "most shards never moved")
need(within(30, lambda: ", 0 queued" in run("network", "status").out), "some moves never began")
time.sleep(5)
if COUNT == 3:
    each(lambda one: one.stop(signal.SIGKILL), old[COUNT:])
need(sender.send(reader.address, "before"), "the shard takes no mail")
reader.fetch(5)  # Its map may be out of date.
need(sender.send(reader.address, "saved"), "the shard takes no mail")
say(fetched := reader("fetch"))
status = op("network", "status")
need(moving(), "the move ended too soon")
verdict("saved" in fetched.out, f"mail is saved, and fetch exits {fetched.code}; the status exits {status.code}")
