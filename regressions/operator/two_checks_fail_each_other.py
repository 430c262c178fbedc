#!/usr/bin/env python3
"""`check` passes on a swarm with one member down, also while another `check` runs, as from cron. Promises: O1, O5.
Control: one after the other."""

from fleet import found, op
from local_network import CONTROL, each, verdict

_, _, storage = found(settings=("--expect-nodes", 48))
storage[0].stop()
op("network", "status").must()
codes = [code for _ in range(3) for code in each(lambda _: op("check").code, range(2), 1 if CONTROL else 2)]
op("network", "status").must()
verdict(not any(codes), f"on a Healthy network, the checks exit with {codes}")
