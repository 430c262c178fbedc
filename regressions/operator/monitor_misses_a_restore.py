"""Everything is restored under a running monitor. The status from its folder is Degraded, so `swarmpost_network_degraded` must be too, or no
alert fires. Promises: O30; docs/operator/runbooks.md (SwarmpostNetworkDegraded). Control: no restore, and neither is Degraded."""

import subprocess
import time
import urllib.request

from fleet import IP, Machine, found, op, run, settle, spawn
from local_network import CONTROL, PROGRAM, ROOT, each, verdict

machines = sum(found(), [])
run("network", "monitor-key", ROOT / "monitor").must()
spawn(PROGRAM, "network", "monitor", "--dir", ROOT / "monitor", "--listen", f"{IP}:7402", stdout=subprocess.DEVNULL)
each(Machine.stop, machines, 20)
each(lambda machine: machine.back_up(keys=True), machines)
each(Machine.start, machines)
for number in range(20):
    run("network", "set", "--replace-after", f"{40 + number}m").must()
op("network", "status", "--dir", ROOT / "monitor", "--wait", "30s").must()
time.sleep(6)
each(Machine.switch_off, machines, 20)
if not CONTROL:
    each(Machine.restore_image, machines)
each(Machine.start, machines)
settle()
status = op("network", "status", "--dir", ROOT / "monitor").code
time.sleep(15)
page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{IP}:7402/metrics").read().decode()
lines = [line for line in page.splitlines() if line.startswith("swarmpost_network_")]
is_degraded = any("degraded" in line and line.endswith(" 1") for line in lines)
verdict(is_degraded == (status != 0), f"the status exits {status}, and the monitor serves {lines}")
