"""One entry that is damaged in every copy does not keep a lost member from being replaced; or the status names the damage.
Promises: C19, C24, O4. Control: one copy of the entry is sound."""

from local_network import CONTROL, Worker, each, need, verdict
from rig import Machine, admit, flip, found, noise, op, settle

_, _, members = found()
sender, reader = Worker(), Worker()
for text in "before", noise(7_000), "after":
    need(sender.send(reader.address, text), "a send was not saved")
gone, *rest = members
number = gone.number()
each(Machine.stop, members)
for member in rest[CONTROL:]:
    flip(*member.largest_entry())
for member in rest:
    member.start()
op("node", "declare-lost", number).must()
admit(Machine("new"))
status = settle("120s")
op("swarm", "show", "swarm1")
is_named = "damage" in status.out + status.err
verdict(
    status.code == 0 or is_named,
    f"`network status --wait 120s` exited {status.code}, and names the damage: {is_named}; "
    f"the reader gets {[text[:6] for text in reader.fetch()]}",
)
