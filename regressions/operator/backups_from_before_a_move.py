"""Every storage disk is lost, and the storage nodes are started on backups from before some shards moved to a new swarm. After
`accept-loss` and `start-over`, every mailbox takes mail again. Promises: O14, O11, O16. Control: the backups are from after the move."""

import shutil
import signal
import time

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, each, need, verdict
from mail_traffic import Traffic

_, _, old = found()
traffic = Traffic(16)
need(not traffic.once("before"), "a send was not saved")


def back_up():
    each(Machine.stop, old)
    each(Machine.back_up, old)
    each(Machine.start, old)
    settle().must()


if not CONTROL:
    back_up()
new = [Machine(f"t{n}", "storage") for n in range(1, 6)]
op("network", "admit", *(machine.folder for machine in new)).must()
each(Machine.start, new)
settle().must()
if CONTROL:
    back_up()

say("every storage disk is lost; the old nodes have backups, and the new ones have none")
each(lambda machine: machine.switch_off(signal.SIGKILL), old + new)
each(Machine.restore_image, old)
each(lambda machine: shutil.rmtree(machine.folder / "data"), new)
each(Machine.start, old + new)
for attempt in range(6):
    time.sleep(10)
    if op("network", "status").code == 0:
        break
    for swarm in "swarm1", "swarm2":
        op("network", "accept-loss", swarm, "--yes")
    if attempt == 3:
        op("network", "start-over", "--yes")
unsaved = traffic.once("afterwards", 10)
verdict(not unsaved, f"after accept-loss and start-over, {unsaved} of {len(traffic.pairs)} mailboxes take no mail")
