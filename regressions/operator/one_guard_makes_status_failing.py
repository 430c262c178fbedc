#!/usr/bin/env python3
"""One guard that cannot dial the middles does not make the status Failing, or every swarm out, while mail flows.
Promises: O3, O6, O30. Control: the same restart, with nothing barred."""

import re
import sys
import time
import urllib.request

from firewall import restart_barred
from fleet import IP, PROGRAM, found, op, run, spawn
from local_network import CONTROL, ROOT, Worker, need, verdict

directory, relays, storage = found(relays=9)
sender, reader = Worker(), Worker()
run("network", "monitor-key", ROOT / "monitor").must()
spawn(PROGRAM, "network", "monitor", "--dir", ROOT / "monitor", "--listen", f"{IP}:7402", stdout=sys.stderr)
duties = {line["host"]: line["duty"] for line in run("node", "list", "--json").must().lines("node")}
middles = [relay for relay in relays if duties[relay.name] == "middle"]
guard = next(relay for relay in relays if relay not in middles)
restart_barred(guard, [] if CONTROL else middles)
time.sleep(20)
need(sender.send(reader.address, "hello") and reader.fetch() == ["hello"], "mail does not flow")
op("check").must()
word, stop = op("network", "status").out.partition(":")[0], op("node", "ok-to-stop", "--host", guard.name)
page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{IP}:7402/metrics").read().decode()
out = sum(map(int, re.findall(r"^swarmpost_swarm_shards_out\{.*\} (\d+)", page, re.M)))
verdict(
    word != "Failing" and out == 0 and stop.code == 0,
    f"mail flows and check passes; the status is {word}; the monitor has {out} shards out; ok-to-stop for that guard exits {stop.code}",
)
