"""A dropped file comes again under its printed ID, also to a device that has not yet noticed the drop.
Promises: F10, N1261. Control: it has noticed."""

import os

from local_network import CONTROL, ROOT, Worker, up, verdict

up()
sender, reader = Worker(), Worker()
spare = reader.restored()
spare("low-data", "on").must()
(ROOT / "survey").write_bytes(os.urandom(60_000))
words = "send", reader.address, "the survey", "--file", ROOT / "survey", "--wait"
printed = sender(*words).must().lines("sent")[0]["id"]
spare("fetch").must()
for command in "fetch", "drop":
    reader(command).must()
if CONTROL:
    spare("fetch").must()


def state() -> str:
    return str(spare("history", sender.address).must().lines("message")[0]["file"]["state"])


again = sender.restored()(*words, "--id", printed)
spare("low-data", "off").must()
spare("fetch").must()
spare("fetch").must()
verdict(again.code != 0 or state() != "lost", f"the resend exits {again.code}, and the file is {state()}")
