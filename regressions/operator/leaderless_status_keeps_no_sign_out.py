"""Two of three directory nodes are down when a device is signed out, and at the folder's next `network status`, which the third answers.
Every node is then restored. `new-history` "puts back all sign-outs and revocations up to this folder's last `network status`"
(docs/operator/recovery.md, V8).

--control: only one directory node is down.
"""

import time

from fleet import Machine, found, op, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found(storage=10, settings=("--expect-nodes", 10))
machines = directory + relays + storage
owner = Worker()
thief = owner.restored()
need(Worker().send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
for step in Machine.stop, Machine.back_up, Machine.start:
    each(step, machines, 20)
settle().must()
each(Machine.stop, directory[: 1 if CONTROL else 2])
owner("sign-out").must()
need(within(20, lambda: list(directory[2].folder.glob("data/deposits/*"))), "the running directory node has no deposit")
time.sleep(2)
need("directory nodes" in op("network", "status").out, "there was no status")
each(Machine.restore, machines, 20)
each(Machine.start, machines)
op("network", "new-history", "--yes", "--timeout", "60s").must()
settle().must()
need(Worker().send(owner.address, "secret", 40), "the swarm takes no mail")
stolen = thief.fetch(30)[1:]
verdict(not stolen, f"the signed-out device reads {stolen}")
