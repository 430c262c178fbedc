"""The network is upgraded, a worker signs a device out, and the daily `network status` sees that. Every machine is then restored from
its last backup, which has 0.5.0. `network new-history --yes` must work, as docs/operator/recovery.md says (O14, O15).

--control: nobody has signed out.
"""

import os
import time

from local_network import CONTROL, PROGRAM, Worker, need, verdict, within
from rig import back_up_everything, found, op, run, settle

need(OLD := os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 names no build")
machines = sum(found(program=OLD), [])
owner = Worker()
back_up_everything(machines)
for machine in machines:
    machine.stop()
    machine.start(PROGRAM)
    run("node", "ready", "--host", machine.name, "--wait", "40s").must()
need(within(30, lambda: "level  4" not in run("network", "set").must().out), "the upgrade never ended")
if not CONTROL:
    owner("sign-out").must()
time.sleep(3)
settle().must()
for machine in machines:
    machine.restore()
for machine in machines:
    machine.start(OLD)
result = op("network", "new-history", "--yes")
is_owing = "cannot be put back yet" in op("network", "status").out
verdict(
    not result.code and is_owing != CONTROL,
    f"new-history exits {result.code}; the status says that sign-outs are missing: {is_owing}",
)
