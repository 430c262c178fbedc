"""The directory's nodes are backed up one after another, and a loss is accepted later. The directory alone is then restored while the
other nodes are off, and the node with the latest backup dies before they start. The other two must go on from the fleet's newest map.
Promises: O14, O12, O21, C26. Control: the backups are of one moment."""

import signal
import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found()
gone = [word for machine in storage[:3] for word in ("--host", machine.name)]
workers = each(lambda _: Worker(), range(6))
for machine in directory:
    need(all(each(lambda worker: worker.send(worker.address, "before"), workers)), "no mail was saved")
    time.sleep(2.5)
    if not CONTROL:
        machine.back_up()
if CONTROL:
    each(Machine.back_up, directory)
each(lambda machine: machine.switch_off(signal.SIGKILL), storage[:3])
time.sleep(2)
op("node", "declare-lost", *gone).must()
new = [Machine(f"t{number}", "storage") for number in range(3)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
need(within(40, lambda: "in 12 shards" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes").must()
settle("30s").must()
need(all(each(lambda worker: worker.send(worker.address, "after the loss"), workers)), "no mail was saved")
fleet = relays + storage[3:] + new
each(Machine.restore_image, directory)
each(Machine.stop, fleet)
each(Machine.start, directory)
time.sleep(3)
directory[2].stop(signal.SIGKILL)
each(Machine.start, fleet)
steps = []
if not within(12, lambda: "8 storage nodes" in run("network", "status", "--timeout", "3s").out):
    op("network", "status")
    steps.append(("declare-lost", op("node", "declare-lost", *gone, "--timeout", "8s").code))
    time.sleep(4)
    if "new-history" in op("network", "status").out:
        steps.append(("new-history", op("network", "new-history", "--yes", "--timeout", "8s").code))
        time.sleep(4)
        op("network", "status")
kept = sum(each(lambda worker: "after the loss" in worker.restored().fetch(5), workers))
if steps:
    directory[2].start()
    settle("8s")
verdict(kept == 6 and not steps, f"the operator had to try {steps}; {kept} of 6 saved messages are served")
