"""`delivered` means that one of the reader's devices has had all of a message, with its file (RC1).

In low-data mode the reader gives a file up with `delete --file`, so no device ever fetches it. They then move to a new
device by a backup, and write to the sender. Control: they stay on the first device."""

import os

from linked_kit import backup, from_backup, history, settle
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
reader("contact", "add", "Amina", sender.address).must()
reader("low-data", "on").must()
file = ROOT / "route.csv"
file.write_text(os.urandom(100_000).hex())
sender("send", reader.address, "The route", "--file", file, "--wait").must()
held = reader("fetch").must().lines("preview")
need(held and held[0]["file"]["state"] == "waiting", "the file was not held")
reader("delete", held[0]["row"], "--file").must()
if not CONTROL:
    reader = from_backup(reader, backup(reader))
    reader("low-data", "on").must()
settle(reader)
need(reader.send(sender.address, "Hello") and sender.fetch(), "the answer did not come")
file_state, receipt = history(reader, sender.address)[0]["file"]["state"], history(sender, reader.address)[0]["receipt"]
verdict(
    file_state == "here" or receipt != "delivered", f"the reader's file is {file_state}, and the sender sees {receipt}"
)
