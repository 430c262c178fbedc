"""A dropped file that had no `--id` comes again when the sender's restored device sends it under its printed ID.
Promises: F10, N934. Control: the sender's first device sends it again."""

import os

from local_network import CONTROL, ROOT, Worker, need, up, verdict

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
spare("fetch").must()


def state() -> str:
    return str(spare("history", sender.address).must().lines("message")[0]["file"]["state"])


need(state() == "lost", "the file was not lost")
again = (sender if CONTROL else sender.restored())(*words, "--id", printed)
spare("low-data", "off").must()
spare("fetch").must()
verdict(again.code != 0 or state() != "lost", f"the resend exits {again.code}, and the file is {state()}")
