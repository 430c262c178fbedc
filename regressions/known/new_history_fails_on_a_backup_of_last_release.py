"""The network is upgraded, a worker signs a device out, and the daily `network status` sees that. Every machine is then restored from
its last backup, which 0.6.0 made. `network new-history --yes` must work, and put the sign-out back (O14, O15).

--control: nobody has signed out.
"""

import time

from local_network import CONTROL, PROGRAM, Worker, need, verdict, within
from releases import OLD
from rig import found, op, settle

machines = sum(found(program=OLD), [])
for machine in machines:
    machine.stop()
for machine in machines:
    machine.back_up()
    machine.start(PROGRAM)
settle().must()
owner = Worker()
other = owner.restored()
need(other("sync").code == 0, "the second device never worked")
if not CONTROL:
    owner("sign-out").must()
time.sleep(3)
settle().must()
for machine in machines:
    machine.restore()
for machine in machines:
    machine.start()
result = op("network", "new-history", "--yes")
need(Worker().send(owner.address, "after", 30), "the restored network takes no mail")
need(within(30, lambda: "after" in owner.fetch()), "the owner reads nothing")
verdict(
    not result.code and bool(other.fetch()) == CONTROL,
    f"new-history exits {result.code}; the other device reads {other.shown}",
)
