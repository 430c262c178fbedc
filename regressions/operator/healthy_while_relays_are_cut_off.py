#!/usr/bin/env python3
"""The status is Failing, and the monitor names the swarm, when no middle can dial any member. Promises: O2, O3, O30.
With --guards, no guard and middle can dial each other. Every node reaches the directory all along.
Control: the same restarts, with nothing barred."""

import re
import sys
import time
import urllib.request

from firewall import restart_barred
from fleet import IP, PROGRAM, found, op, run, spawn
from local_network import CONTROL, ROOT, Worker, verdict

directory, relays, storage = found(relays=9)
sender, reader = Worker(), Worker()
run("network", "monitor-key", ROOT / "monitor").must()
spawn(PROGRAM, "network", "monitor", "--dir", ROOT / "monitor", "--listen", f"{IP}:7402", stdout=sys.stderr)
duties = {line["host"]: line["duty"] for line in run("node", "list", "--json").must().lines("node")}
middles = [relay for relay in relays if duties[relay.name] == "middle"]
guards = [relay for relay in relays if relay not in middles]
for diallers, targets in [(middles, guards), (guards, middles)] if "--guards" in sys.argv else [(middles, storage)]:
    for machine in diallers:
        restart_barred(machine, [] if CONTROL else targets)
time.sleep(3)
saved = sender.send(reader.address, "hello", 40)
check, status = op("check", "--timeout", "10s"), op("network", "status")
page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{IP}:7402/metrics").read().decode()
out = sum(map(int, re.findall(r"^swarmpost_swarm_shards_out\{.*\} (\d+)", page, re.M)))
word = status.out.partition(":")[0]
verdict(
    saved or (word == "Failing" and out > 0),
    f"a send is saved in 40 s: {saved}; check exits {check.code}; the status is {word}; the monitor has {out} shards out",
)
