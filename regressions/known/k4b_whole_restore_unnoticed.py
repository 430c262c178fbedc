"""When every node is started on a backup and no command follows, one sync of the sender brings the saved mail back. The reader and the
operator are both told of the loss. Promises: B6, C9, O2. Control: the operator runs `new-history`."""

from local_network import CONTROL, NET, Worker, need, verdict, within
from rig import back_up_everything, found, op, restore_images, settle, told

machines = sum(found(), [])
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before the backup") and reader.fetch(), "mail does not flow")
back_up_everything(machines)
need(sender.send(reader.address, "after the backup"), "the send was not saved")
for name in "commits-seen", "entries-seen":
    (NET / name).unlink(missing_ok=True)  # As if no status had run since the backup.
restore_images(machines)
if CONTROL:
    op("network", "new-history", "--yes").must()
settle("40s")
sender("sync").must()
is_operator_told = CONTROL or within(20, lambda: "mail was lost" in op("network", "status").out)
fetched = reader("fetch")
texts = [line["text"] for line in fetched.lines("message")]
verdict(
    texts == ["after the backup"] and "loss" in told(fetched) and is_operator_told,
    f"the status tells of it: {is_operator_told}; fetch exited {fetched.code} with {texts} and the notes {told(fetched)}",
)
