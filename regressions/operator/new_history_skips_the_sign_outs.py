"""Every node is restored from a backup older than a sign-out, which this folder's `network status` has seen. A colleague runs
`new-history` in a second folder. `new-history` and `status` then exit 0 here, so the signed-out device must fetch nothing
(docs/operator/recovery.md, V8).

--control: this folder goes first.
"""

import shutil
import time

from fleet import Machine, found, op, settle
from local_network import CONTROL, NET, ROOT, Worker, each, need, verdict

machines = sum(found(), [])
shutil.copytree(NET, ROOT / "second")
owner = Worker()
thief = owner.restored()
need(Worker().send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
for step in Machine.stop, Machine.back_up, Machine.start:
    each(step, machines, 20)
settle().must()
owner("sign-out").must()
time.sleep(2)
settle()
need(list(NET.glob("deposits/[0-9]*")), "the folder has no deposit")
each(Machine.restore_image, machines, 20)
each(Machine.start, machines)
time.sleep(5)
for folder in [NET, ROOT / "second"] if CONTROL else [ROOT / "second", NET]:
    op("network", "new-history", "--yes", "--timeout", "60s", "--dir", folder).must()
settle().must()
need(Worker().send(owner.address, "secret", 40), "the swarm takes no mail")
stolen = thief.fetch(30)[1:]
verdict(not stolen, f"the signed-out device reads {stolen}")
