"""Every node is stopped, and copied to a new machine. The status must say what to run, and after `network resume` all mail is there,
with no word of a loss. Older files that are put back later must be refused by `resume`. K4.

--control: the machines only lose power, and need no command.
"""

import signal

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, op, settle, told

machines = sum(found(), [])
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before"), "mail does not flow")
each(lambda one: one.stop(signal.SIGKILL), machines, 20)
for machine in machines:
    machine.back_up()
    machine.reboot() if CONTROL else machine.restore()
each(Machine.start, machines)
if not CONTROL:
    if not within(40, lambda: "network resume" in op("network", "status").out):
        verdict(False, "the status does not say what to run")
    if sender.send(reader.address, "after", 5):
        verdict(False, "copied files were served")
    op("network", "resume", "--yes").must()
if settle().code:
    verdict(False, "the network does not come back")
sender("send", reader.address, "after", "--wait").must() if CONTROL else sender("sync").must()
fetched = reader("fetch").must()
texts = [line["text"] for line in fetched.lines("message")]
if texts != ["before", "after"] or "loss" in told(fetched):
    verdict(False, f"the reader has {texts}, and is told {told(fetched)}")

for machine in machines:
    machine.restore()
each(Machine.start, machines)
again = op("network", "resume", "--yes", "--timeout", "40s")
verdict(again.code == 3 and "new-history" in again.err, f"after a restore, `resume` exits with {again.code}")
