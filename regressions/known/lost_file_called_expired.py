"""A held file that a restore took is not said to have expired or been dropped. Promises: F10, C9.
Control: the reader runs `fetch` before `save`."""

from local_network import CONTROL, Worker, need, verdict, within
from rig import at, back_up_everything, found, op, random_file, restore_images, settle

machines = sum(found(), [])
sender, reader = Worker(), Worker()
reader("low-data", "on").must()
back_up_everything(machines)
at(sender, "send", reader.address, "the map", "--file", random_file(100_000), "--wait").must()
reader("fetch").must()
row = reader("history", "--waiting").lines("message")[0]["row"]
restore_images(machines)
need(within(40, lambda: op("network", "new-history", "--yes").code == 0), "no new history")
settle().must()
if CONTROL:
    at(reader, "fetch").must()
saved = at(reader, "save", row)
at(reader, "fetch").must()
file = reader("history", sender.address).lines("message")[0]["file"]
need(saved.code and file["state"] == "lost", "the file was not lost")
verdict("expired" not in file["reason"], f"the reason that stays in its history: {file['reason']}")
