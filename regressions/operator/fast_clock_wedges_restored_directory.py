"""The directory's clocks were two hours fast, and are put right. A loss is accepted, and mail is saved. Then the directory alone goes back to a backup.
It must go on from the fleet's newest map, and following the status must cost no mail. Promises: O14, O12, B1; SwarmpostClockWrong ("Mail is not
affected"). Control: the clocks were right. It needs libfaketime."""

import signal
import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict, within
from wrong_clock import wrong_clock

directory, _, storage = found()
gone, clock = [word for machine in storage[:3] for word in ("--host", machine.name)], ROOT / "clock"
clock.write_text("+0" if CONTROL else "+2h")
each(Machine.stop, directory)
for machine in directory:
    machine.env = wrong_clock(clock) | {"NO_FAKE_STAT": "1"}
each(Machine.start, directory)
op("node", "ready", "n1", "n2", "n3", "--wait", "20s")
workers = each(lambda _: Worker(), range(6))
need(all(each(lambda worker: worker.send(worker.address, "before"), workers)), "no mail was saved")
time.sleep(2)
each(lambda machine: machine.switch_off(signal.SIGKILL), storage[:3])
clock.write_text("+0")
time.sleep(2)
each(Machine.back_up, directory)
op("node", "declare-lost", *gone).must()
new = [Machine(f"t{number}", "storage") for number in range(3)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
need(within(40, lambda: "in 12 shards" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes").must()
settle("30s").must()
run("network", "pass", "rotate").must()
need(all(each(lambda worker: worker.send(worker.address, "after the loss"), workers)), "no mail was saved")
each(Machine.restore_image, directory)
each(Machine.start, directory)
steps = []
if (status := settle("15s")).code:
    steps.append(("declare-lost", op("node", "declare-lost", *gone, "--timeout", "10s").code))
    if (status := settle("3s")).code:
        steps.append(("new-history", op("network", "new-history", "--yes", "--timeout", "10s").code))
        steps.append(("admit", op("network", "admit", *(machine.folder for machine in new), "--timeout", "10s").code))
        status = settle("12s")
        print(
            *sorted({line[28:200] for machine in directory for line in machine.log().splitlines() if "WARN" in line})[
                :6
            ],
            sep="\n",
        )
kept = sum(each(lambda worker: "after the loss" in worker.restored().fetch(6), workers))
verdict(
    kept == 6 and not steps,
    f"the operator had to try {steps}, and the status then exits {status.code}; {kept} of 6 saved messages are left",
)
