"""When every node is started on a backup and no command follows, the reader or the operator is told that saved mail is gone.
Promises: B6, C9, O2. Control: the operator runs `new-history`."""

from local_network import CONTROL, NET, Worker, need, verdict
from rig import back_up_everything, found, op, restore_everything, settle, told

machines = sum(found(), [])
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before the backup") and reader.fetch(), "mail does not flow")
back_up_everything(machines)
need(sender.send(reader.address, "after the backup"), "the send was not saved")
for name in "commits-seen", "entries-seen":
    (NET / name).unlink(missing_ok=True)  # As if no status had run since the backup.
restore_everything(machines)
if CONTROL:
    op("network", "new-history", "--yes").must()
status = settle("40s")
fetched = reader("fetch")
texts = [line["text"] for line in fetched.lines("message")]
is_told = status.code != 0 or "restore" in status.out or "loss" in told(fetched)
verdict(
    "after the backup" in texts or is_told,
    f"status exited {status.code}; fetch exited {fetched.code} with {texts} and the notes {told(fetched)}",
)
