"""When three members go back to a backup under a running directory, saved mail survives, or the reader or the operator is told.
Promises: B6, C2, O2, O14. Control: two go back."""

import signal

from local_network import CONTROL, Worker, need, verdict
from rig import back_up_everything, found, op, settle, told

_, _, members = found()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before the backup") and reader.fetch(), "mail does not flow")
back_up_everything(members)
for member in members[3:]:
    member.stop()
need(sender.send(reader.address, "after the backup"), "the send was not saved")
op("network", "status")
for member in members[:3]:
    member.stop(signal.SIGKILL)
for member in members[: 2 if CONTROL else 3]:
    member.restore_image()
for member in members:
    member.start()
status = settle("40s")
fetched = reader("fetch")
texts = [line["text"] for line in fetched.lines("message")]
is_told = status.code != 0 or "loss" in status.out or "loss" in told(fetched)
verdict(
    "after the backup" in texts or is_told,
    f"status exited {status.code}; fetch exited {fetched.code} with {texts} and the notes {told(fetched)}",
)
