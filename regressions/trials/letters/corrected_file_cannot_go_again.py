"""An urgent file that expires unread says so, and reaches its reader once all that `may_resend` has been resent (RC4).
That holds if its caption was corrected too, since "its file stays" (CW1). Control: the caption is not corrected."""

import os
import time

from linked_kit import history
from local_network import CONTROL, ROOT, Worker, need, run, up, verdict, within

up()
run("network", "set", "--retention", "15s", "--yes").must()
sender, reader = Worker(), Worker()
# A device learns the retention from mail that it gets.
need(reader.send(sender.address, "hello") and sender.fetch(), "the first message did not come")
file = ROOT / "evacuees.csv"
file.write_text(os.urandom(20_000).hex())
row = sender("send", reader.address, "12 people", "--file", file, "--urgent", "--wait").must().lines("sent")[0]["row"]
if not CONTROL:
    sender("correct", row, "13 people", "--wait").must()
time.sleep(25)
need(within(30, lambda: any(line["may_resend"] for line in history(sender, reader.address))), "nothing expired")
need(not reader.fetch(), "the mail had not expired")
for line in history(sender, reader.address):
    if line["may_resend"]:
        sender("resend", line["row"]).must()
by_hand = sender("resend", row)
sender("sync").must()
reader.fetch()
files = [line["file"]["name"] for line in history(reader, sender.address) if line["file"]]
reader.send(sender.address, "thanks")
sender.fetch()
shown = [(line["state"], line["receipt"]) for line in history(sender, reader.address) if line["to"]]
verdict(
    bool(files), f"the reader has the files {files}; `resend {row}` exited with {by_hand.code}; the sender sees {shown}"
)
