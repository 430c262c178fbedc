"""A message that has expired unread can be sent again (RC4), also after an earlier `resend` was cancelled before it left.
Control: there was no earlier `resend`."""

import time

from linked_kit import history
from local_network import CONTROL, Worker, need, run, up, verdict

up()
run("network", "set", "--retention", "15s", "--yes").must()
sender, reader = Worker(), Worker()
need(reader.send(sender.address, "hello") and sender.fetch(), "the first message did not come")
row = sender("send", reader.address, "Leave the camp", "--urgent", "--wait").must().lines("sent")[0]["row"]
time.sleep(25)
need(not reader.fetch() and history(sender, reader.address)[-1]["may_resend"], "it did not expire")
if not CONTROL:
    sender("resend", row).must()
    sender("cancel", row).must()
    time.sleep(20)
receipt, again = history(sender, reader.address)[-1]["receipt"], sender("resend", row)
sender("sync")
verdict(
    bool(reader.fetch()),
    f"its receipt is {receipt}, `resend` exited with {again.code}, and the reader got {reader.shown}",
)
