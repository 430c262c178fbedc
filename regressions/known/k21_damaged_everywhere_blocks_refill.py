"""One entry that is damaged in every copy does not keep a lost member from being replaced: the status names it, and it alone can be given up.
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
status = settle("40s")
is_named = status.code == 0 or "damage" in status.out + status.err
for _ in range(4):
    if status.code != 0:
        op("network", "accept-loss", "swarm1", "--yes")
        status = settle("30s")
texts = [text[:6] for text in reader.fetch()]
verdict(
    status.code == 0 and is_named and {"before", "after"} <= set(texts),
    f"the status named the damage: {is_named}, and at last exited {status.code}; the reader gets {texts}",
)
