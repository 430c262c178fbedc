"""After `delete` says that a text is erased, nothing in the home gives it back; or `delete` names what does. Promise: W21.
Control: the store was never damaged and repaired."""

import shutil

from local_network import CONTROL, ROOT, Worker, need, run, up, verdict
from rig import at, flip, say

up()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "the secret"), "the send was not saved")
row = reader("fetch").must().lines("message")[0]["row"]
reader("drop").must()
if not CONTROL:
    flip(reader.home / "mail.db", 0)
    at(reader, "repair").must()
deleted = reader("delete", row).must()
say(deleted.out, deleted.err)
is_warned = "damaged-" in deleted.out + deleted.err or '"erased":false' in deleted.out
# What anybody who has the home can do, with the program alone.
found = []
for store in reader.home.glob("*mail.db"):
    copy = shutil.copytree(reader.home, ROOT / f"copy-{store.name}")
    shutil.copy(store, copy / "mail.db")
    run("--home", copy, "repair")
    found += [store.name] * ("the secret" in run("--home", copy, "history", sender.address).out)
verdict(not found or is_warned, f"`delete` warned: {is_warned}; the deleted text was read back from {found}")
