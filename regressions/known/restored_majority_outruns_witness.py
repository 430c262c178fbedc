"""Every node is restored from files of before a sign-out, except one directory node, which starts last. The signed-out device must
read nothing, and `new-history` must wait for that node. N4013.

--control: that node starts with the others.
"""

import signal
import time

from local_network import CONTROL, Worker, each, need, verdict
from rig import back_up_everything, found, op

(witness, *others), relays, storage = found()
restored = others + relays + storage
owner, sender = Worker(), Worker()
thief = owner.restored()
need(sender.send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
back_up_everything([witness, *restored])
owner("sign-out").must()
time.sleep(3)
each(lambda one: one.stop(signal.SIGKILL), [witness, *restored], 20)
witness.reboot()
for one in restored:
    one.restore()
for one in [witness] * CONTROL + restored:
    one.start()
time.sleep(10)
has_served = Worker().send(owner.address, "first", 10)
if not CONTROL:
    early = op("network", "new-history", "--yes", "--timeout", "15s")
    has_served |= not early.code or "declare-lost" not in early.err
    thief.fetch()
    witness.start()
op("network", "new-history", "--yes", "--timeout", "60s").must()
need(Worker().send(owner.address, "second", 30), "the swarm takes no mail")
need("second" in owner.fetch(30), "the owner reads nothing")
stolen = thief.fetch()[1:]
verdict(not has_served and not stolen, f"it went on early: {has_served}; the signed-out device reads {stolen}")
