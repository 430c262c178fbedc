"""The directory and storage go back to backups, and the relays run on with a later map. No status has seen the later mail.
One sync of its sender must bring it back, and the reader and the operator must both be told.
Promises: B6, O2, C9. Control: `new-history` is run."""

import signal

from fleet import Machine, found, op, settle
from local_network import CONTROL, NET, Worker, each, need, verdict, within

directory, relays, storage = found()
machines = directory + storage
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before") and reader.fetch(), "no mail was saved")
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
op("network", "set", "--replace-after", "40m").must()
need(sender.send(reader.address, "after the backup"), "no mail was saved")
for name in "commits-seen", "entries-seen":
    (NET / name).unlink(missing_ok=True)  # As if no status had run since the backup.
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
each(Machine.start, machines)
settle()
if CONTROL:
    op("network", "new-history", "--yes").must()
    settle()
sender("sync").must()
is_operator_told = CONTROL or within(20, lambda: "mail was lost" in op("network", "status").out)
fetched = reader("fetch")
texts = [line["text"] for line in fetched.lines("message")]
verdict(
    texts == ["after the backup"] and "loss" in fetched.err and is_operator_told,
    f"the status tells of it: {is_operator_told}; fetch exits {fetched.code} with {texts} and {fetched.err!r}",
)
