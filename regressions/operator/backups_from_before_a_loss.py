"""After an accepted loss, four members go back to backups from before it, and the fifth reboots. The status must lead to a shard that serves.
Promises: O11, O14. Control: two go back."""

import shutil
import signal

from copies import wait_for_all_copies
from fleet import Machine, found, op, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found()
readers = each(lambda _: Worker(), range(6))
each(Machine.stop, storage)
each(Machine.back_up, storage)
each(Machine.start, storage)
settle().must()
each(lambda machine: machine.switch_off(signal.SIGKILL), storage[:3])
for machine in storage[:3]:
    shutil.rmtree(machine.folder / "data")
    machine.start()
need(
    within(90, lambda: op("network", "accept-loss", "swarm1", "--yes") and settle("5s").code == 0),
    "no loss was accepted",
)
need(all(each(lambda reader: reader.send(reader.address, "saved", 30), readers)), "mail was not saved")
wait_for_all_copies(storage)
each(lambda machine: machine.switch_off(signal.SIGKILL), storage)
each(Machine.restore_image, storage[: 2 if CONTROL else 4])
each(Machine.start, storage)
status = settle("20s")
op("swarm", "show", "swarm1")
say([line for line in storage[4].log().splitlines() if "shard0" in line][-3:])
if status.code:
    op("network", "accept-loss", "swarm1", "--yes")
    status = settle("8s")
missing = each(lambda reader: reader.restored().fetch(5), readers).count([])
verdict(
    not status.code and not missing, f"the status exits {status.code}; {missing} of 6 saved messages are not served"
)
