"""A name that a worker uses never goes to another's group, also after `restore`. Promises: W24, W26.

A colleague's group is called "clinic". On 0.6.0 the worker renames a group of their own to "clinic", or with --contact gives a person that
name, so the colleague's becomes "clinic-2". They restore from the phrase, and send to "clinic". Exit 2 is a right answer too.
Control: they send from the old device.
"""

import sys

from local_network import CONTROL, Worker, group, need, verdict
from releases import up_old, upgrade
from teams import change, sync

up_old()
colleague, worker, outsider, confidant = (Worker() for _ in range(4))
group("clinic", colleague, [worker, outsider])
sync(worker)
if "--contact" in sys.argv:
    worker("contact", "add", "clinic", confidant.address).must()
else:
    change(worker, "create", "doctors", confidant.address)
    change(worker, "rename", "doctors", "clinic")
need(worker.send("clinic", "before"), "the first message was not saved")
sync(worker)
need("before" in confidant.fetch() and "before" not in outsider.fetch(), "the name did not work on the old device")

upgrade()
device = worker if CONTROL else worker.restored()
sync(device, device)
code = device("send", "clinic", "confidential", "--wait").code
is_astray, has_arrived = "confidential" in outsider.fetch(), "confidential" in confidant.fetch()
verdict(
    not is_astray,
    f"`send clinic` exited {code}; the intended reader has it: {has_arrived}; the colleague's group has it: {is_astray}",
)
