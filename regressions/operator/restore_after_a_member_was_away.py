"""One member is off while mail is saved and a status is run. Every node then goes back to a backup. The first status must tell of it.
With --few, nobody is off, the backup is made without a restart, and each worker saves one later message.
Promises: O15, C9, and the guide's "more mail than there is now". Control: nobody is off, and each saves 20."""

import sys
import time

from fleet import Machine, found, op, settle
from local_network import CONTROL, Worker, each, need, verdict

FEW = "--few" in sys.argv
directory, relays, storage = found()
machines = directory + relays + storage
workers = each(lambda _: Worker(), range(3))
need(all(each(lambda worker: worker.send(worker.address, "before"), workers)), "no mail was saved")
time.sleep(2)
each(Machine.back_up, machines)
if not CONTROL and not FEW:
    storage[0].stop()
for number in range(1 if FEW and not CONTROL else 20):
    need(all(each(lambda worker: worker.send(worker.address, f"later {number}"), workers)), "no mail was saved")
time.sleep(2)
op("network", "status").must()
each(Machine.restore_image, machines)
each(Machine.start, machines)
status = settle("5s")
need(all(each(lambda worker: worker.restored().fetch(5) == ["before"], workers)), "the later mail was not lost")
verdict(
    "new-history" in status.out,
    f"the later mail is gone, and the status exits {status.code}: {status.out.split(':')[0]}",
)
