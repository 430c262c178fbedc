"""Everything is restored, and a monitor's folder sees that. `new-history` is run from a machine whose clock is 30 minutes slow; the guide
allows an hour. The monitor's status must be Healthy again. Promise: O2. Control: the clock is right. It needs libfaketime."""

import sys

from fleet import Machine, found, op, run, settle, spawn
from local_network import CONTROL, PROGRAM, ROOT, each, need, verdict
from wrong_clock import wrong_clock

machines = sum(found(), [])
run("network", "monitor-key", ROOT / "monitor").must()


def back_up(label):
    each(Machine.stop, machines, 20)
    each(lambda machine: machine.back_up(label, keys=True), machines)


def look():
    return op("network", "status", "--dir", ROOT / "monitor", "--wait", "30s")


back_up("backup")
each(Machine.start, machines)
for number in range(30):
    run("network", "set", "--replace-after", f"{40 + number}m").must()
look().must()
back_up("own")
each(Machine.restore_image, machines)
each(Machine.start, machines)
need("gone back" in look().out, "the restore was not noticed")
slow = {} if CONTROL else wrong_clock("-30m")
need(spawn(PROGRAM, "network", "new-history", "--yes", env=slow, stdout=sys.stderr).wait() == 0, "no new history")
own, monitors = settle("30s").code, look().code
verdict(monitors == 0, f"the status exits {own} from the operator's folder, and {monitors} from the monitor's")
