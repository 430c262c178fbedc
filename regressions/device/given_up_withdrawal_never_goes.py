"""`withdraw` reaches the reader from a device that was restored from a backup, in which that withdrawal had yet to be sent.
Control: the backup is from before the withdrawal."""

from linked_kit import backup, from_backup, history, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
lost, reader = Worker(), Worker()
first = lost("send", reader.address, "NORTH", "--wait").must().lines("sent")[0]["row"]
if not CONTROL:
    lost("withdraw", first, "--timeout", 0).must()
new = from_backup(lost, backup(lost))
again = new("withdraw", history(new, reader.address)[0]["row"], "--wait")
settle(new, reader)
theirs = history(reader, lost.address)
need(theirs, "no mail came")
verdict(theirs[0]["withdrawn"], f"`withdraw --wait` exited with {again.code}, and the reader has {theirs[0]['text']!r}")
