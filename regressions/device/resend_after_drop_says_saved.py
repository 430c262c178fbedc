"""A device whose file another has dropped is told to ask for it again. Sent again under its --id and called saved, it can be had.
Promises: C1 ("for a file, every part"), F10's advice. Control: it goes under a new --id."""

import os

from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, first = Worker(), Worker()
second = first.restored()
second("low-data", "on").must()
(ROOT / "map").write_bytes(os.urandom(30_000))
sender("send", first.address, "--file", ROOT / "map", "--id", "map", "--wait").must()
for device, word in (second, "fetch"), (first, "fetch"), (first, "drop"), (second, "fetch"):
    device(word).must()
need("ask for it again" in second("save", 1).err, "the file was not lost")
again = sender("send", first.address, "--file", ROOT / "map", "--id", "map 2" if CONTROL else "map", "--wait")
second("low-data", "off").must()
second("sync").must()
states = [line["file"]["state"] for line in second("history", sender.address).must().lines("message")]
verdict(again.code != 0 or "here" in states, f"the resend exits {again.code}, and the file is {states}")
