"""After a backup, a site whose clocks were all a day fast begins a new history. The clocks are put right, and everything is restored.
`new-history` must work, and the worker must follow. Promise: O15. Control: the clocks were right. It needs libfaketime."""

import os

from fleet import Machine, found, op, settle
from local_network import CONTROL, Worker, each, need, verdict
from wrong_clock import wrong_clock

machines = sum(found(), [])
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
if not CONTROL:
    os.environ.update(wrong_clock("+1d"))
each(Machine.start, machines)
settle().must()
op("network", "new-history", "--yes").must()
os.environ.pop("LD_PRELOAD", None)
each(Machine.stop, machines, 20)
each(Machine.start, machines)
settle().must()
for number in range(20):
    op("network", "set", "--replace-after", f"{40 + number}m").must()
worker = Worker()
need(worker.send(worker.address, "before"), "no mail was saved")
each(Machine.switch_off, machines, 20)
each(Machine.restore, machines)
each(Machine.start, machines)
settle()
begun = op("network", "new-history", "--yes")
works = worker.send(worker.address, "after", 25)
verdict(
    begun.code == 0 and works,
    f"new-history exits {begun.code}: {begun.err.strip()!r}; the worker's mail is saved: {works}",
)
