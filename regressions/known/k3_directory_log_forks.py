"""The directory keeps its log through one old disk, though the operator declares a retired node lost to one that missed that.
Promises: C26, O14, O23. Control: nobody is declared lost."""

import signal
import time

from local_network import CONTROL, need, verdict, within
from rig import Machine, admit, back_up_everything, found, op, say, settle

(retired, restored, away), relays, members = found()
back_up_everything([restored])
number = retired.number()
away.stop(signal.SIGKILL)
away.reboot()
new = [Machine(f"d{n}", "directory") for n in (4, 5)]
admit(*new)
time.sleep(5)
op("node", "retire", number).must()
need(within(30, lambda: not retired.running()), "the retired node never ended")
op("network", "set", "--mailbox-bytes", 123_456_789).must()
before = op("network", "log").must().out.splitlines()
restored.restore_image()
rest = *new, *relays, *members
for machine in rest:
    machine.tell(signal.SIGSTOP)
for machine in restored, away:
    machine.start()
time.sleep(5)
op("network", "status")
if not CONTROL:
    op("node", "declare-lost", number)
time.sleep(3)
say("leaders among the two stale nodes:", sum(machine.metric("directory_leader") for machine in (restored, away)))
for machine in rest:
    machine.tell(signal.SIGCONT)
status = settle("90s")
after = op("network", "log").out.splitlines()
op("network", "set")
op("node", "list")
aside = [machine.name for machine in (restored, away, *new) if any(machine.data.glob("set-aside/*"))]
missing = [line for line in before if line not in after]
verdict(
    status.code == 0 and not missing,
    f"status exited {status.code}; {len(missing)} of {len(before)} lines are gone from `network log`; logs set aside: {aside}",
)
