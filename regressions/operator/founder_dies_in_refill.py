#!/usr/bin/env python3
"""If one of two survivors dies during the refill after `accept-loss`, the shards go on from the other. Promises: O11, O16.
Control: it dies just before `accept-loss`."""

import os
import signal
import time

from copies import wait_for_all_copies
from fleet import Machine, found, op, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict


def replace(dead, names):
    each(lambda machine: machine.switch_off(signal.SIGKILL), dead)
    op("node", "declare-lost", *(word for machine in dead for word in ("--host", machine.name))).must()
    new = [Machine(name, "storage") for name in names]
    op("network", "admit", *(machine.folder for machine in new)).must()
    each(Machine.start, new)


_, _, storage = found(settings=("--expect-nodes", 6, "--copy-bytes-per-second", 200_000))
readers = each(lambda _: Worker(), range(6))
for reader in readers:
    (ROOT / "file").write_bytes(os.urandom(500_000))
    reader("send", reader.address, "saved", "--file", ROOT / "file", "--wait").must()
wait_for_all_copies(storage)
replace(storage[:3], ["t1", "t2", "t3"])
if CONTROL:
    replace(storage[4:], ["t4"])
time.sleep(12)
need("Accepted" in op("network", "accept-loss", "swarm1", "--yes", "--timeout", "4s").out, "no loss was accepted")
if not CONTROL:
    replace(storage[4:], ["t4"])
op("network", "set", "--copy-bytes-per-second", 100_000_000).must()
for words in ("accept-loss", "swarm1"), ("accept-loss", "swarm1"), ("start-over",):
    if settle("10s").code:
        op("network", *words, "--yes")
status = settle("10s")
missing = each(lambda reader: reader.restored().fetch(), readers).count([])
verdict(
    status.code == 0 and missing == 0,
    f"the status exits {status.code}; {missing} of {len(readers)} readers lack a message that the running survivor had",
)
