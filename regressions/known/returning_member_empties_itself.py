"""One member's process is stopped, and the other four reboot cleanly (C15). Some mail expires. Two members then die, and the first is
started on its sound disk, with no reboot. Three of five must serve (C14, B2).

--lost: the two are then declared lost.
--control: the four keep running.
"""

import signal
import sys
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, op, run, say

_, _, (away, *others) = found(settings=("--retention", "20s"))
sender, *readers = each(lambda _: Worker(), range(7), 3)
need(all(sender.send(one.address, "old") for one in readers), "mail does not flow")
away.stop()
for act in [] if CONTROL else [Machine.stop, Machine.reboot, Machine.start]:
    each(act, others)
need(within(30, lambda: not run("check").code), "the four do not serve")
time.sleep(45)
run("network", "set", "--retention", "14days").must()
need(all(sender.send(one.address, "saved") for one in readers), "the four take no mail")
each(lambda one: one.stop(signal.SIGKILL), others[:2])
away.start()
time.sleep(15)
if "--lost" in sys.argv:
    op("node", "declare-lost", *(one.number() for one in others[:2])).must()
time.sleep(15)
unread = sum("saved" not in texts for texts in each(Worker.fetch, readers))
unsent = each(lambda one: one.send(one.address, "later", 10), readers).count(False)
op("network", "status")
say([path.name for path in away.data.glob("set-aside/*")])
verdict(not unread and not unsent, f"of {len(readers)} mailboxes, {unread} cannot be read and {unsent} take no mail")
