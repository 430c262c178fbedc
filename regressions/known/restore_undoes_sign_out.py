"""Every node is restored from a backup that is older than a sign-out. After `new-history` the signed-out device fetches nothing, though its
owner has not connected. Promises: V8, E9. Control: the backup is from after the sign-out."""

from local_network import CONTROL, Worker, need, verdict
from rig import back_up_everything, found, op, restore_everything, settle

machines = sum(found(), [])
owner, sender = Worker(), Worker()
thief = owner.restored()
need(sender.send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
if not CONTROL:
    back_up_everything(machines)
owner("sign-out").must()
if CONTROL:
    back_up_everything(machines)
settle()
restore_everything(machines)
op("network", "new-history", "--yes").must()
settle()
need(Worker().send(owner.address, "secret"), "the swarm takes no mail")
stolen = thief.fetch()[1:]
verdict(
    not stolen and "secret" in owner.fetch(), f"the signed-out device reads {stolen}, and the owner has {owner.shown}"
)
