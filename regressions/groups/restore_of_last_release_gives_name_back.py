"""A name that a contact took from a group on 0.6.0 does not lead to that group on a device that this release restores.

Promises: W24, W26 (N1144). Control: the laptop was upgraded, and synced, before it was lost.
"""

from local_network import CONTROL, Worker, need, verdict
from releases import up_old, upgrade

up_old()
worker, jonas, nurse = Worker(), Worker(), Worker()
worker("contact", "add", "Jonas", jonas.address).must()
jonas("group", "create", "clinic", worker.address, "--wait").must()
worker("sync").must()
worker("contact", "add", "clinic", nurse.address).must()
worker("sync").must()
need(worker.send("clinic", "for the nurse") and "for the nurse" in nurse.fetch(), "the contact is not `clinic`")
upgrade()
if CONTROL:
    worker("sync").must()
device = worker.restored()
device("sync").must()
is_saved = device.send("clinic", "for the nurse again")
verdict("for the nurse again" not in jonas.fetch(), f"saved: {is_saved}; the group's admin has {jonas.shown}")
