"""While no mail at all can be sent, the status is Failing and the monitor names the swarm. Here every node was restored without
`keys/`, as docs/operator/nodes.md advises, and one relay of nine stays off. Promises: O3, O30. Control: that relay is started too."""

import re
import subprocess
import time
import urllib.request

from fleet import IP, Machine, found, op, run, spawn
from local_network import CONTROL, PROGRAM, each, verdict
from mail_traffic import Traffic

directory, relays, storage = found(relays=9)
traffic, machines = Traffic(4), directory + relays + storage
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.restore_image, machines)
each(Machine.start, [machine for machine in machines if CONTROL or machine is not relays[-1]])
spawn(PROGRAM, "network", "monitor", "--listen", f"{IP}:19402", stdout=subprocess.DEVNULL)
time.sleep(15)
unsaved = traffic.once("hello", 30)
op("network", "status")
status = run("network", "status", "--json").lines("network_status")[0]["verdict"]
page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{IP}:19402/metrics").read().decode()
out = sum(map(int, re.findall(r"^swarmpost_swarm_shards_out\{.*\} (\d+)", page, re.M)))
verdict(
    not unsaved or status == "failing" and out > 0,
    f"{unsaved} of 4 sends failed for 30 s; the status is {status}, and the monitor counts {out} shards out",
)
