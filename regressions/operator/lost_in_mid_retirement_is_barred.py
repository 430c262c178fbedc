"""The operator moves to new machines, and retires the old storage nodes. Those lose power before their shards have moved. The operator
follows docs/operator/recovery.md: `declare-lost`, and then `accept-loss`. The power comes back. "A member that returns later hands over any mail
that only it has" (M5), and `retire` "moves the nodes' mail away, and says when each may be switched off" (O8). The sender is offline.

--control: the retirement is cancelled after the power cut.
"""

import signal
import time

from fleet import Machine, found, numbers, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict, within

_, _, old = found()
sender, *readers = each(lambda _: Worker(), range(21))
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
names = [numbers()[one.name] for one in old]
new = [Machine(f"t{n}", "storage") for n in range(5)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
settle().must()
op("node", "retire", *names, "--no-wait").must()
each(lambda one: one.switch_off(signal.SIGKILL), old)
if CONTROL:
    op("node", "retire", *names, "--cancel").must()
need(within(30, lambda: not op("node", "declare-lost", *names).code), "they were not declared lost")
need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
settle().must()
time.sleep(5)
each(Machine.start, old)
within(40, lambda: all(each(Worker.fetch, readers, 4)))
if not CONTROL:
    op("node", "retire", *names)
    op("network", "admit", old[0].folder)
lost = sum(not one.shown for one in readers)
verdict(not lost, f"{lost} of {len(readers)} saved texts never came; {sum(one.running() for one in old)} old nodes run")
