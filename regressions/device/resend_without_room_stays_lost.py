"""A dropped file that is sent again to a mailbox with no room for it is not both called saved and lost.
Promises: F10, N934. Control: the mailbox has room."""

import os
import time

from local_network import CONTROL, ROOT, Worker, need, run, up, verdict

up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
time.sleep(2)
sender, reader = Worker(), Worker()
spare = reader.restored()
spare("low-data", "on").must()
(ROOT / "survey").write_bytes(os.urandom(600_000))
words = "send", reader.address, "the survey", "--file", ROOT / "survey", "--id", "survey-7", "--wait"
sender(*words).must()
spare("fetch").must()
for command in "fetch", "drop":
    reader(command).must()
spare("fetch").must()


def state() -> str:
    return str(spare("history", sender.address).must().lines("message")[0]["file"]["state"])


need(state() == "lost", "the file was not lost")
if not CONTROL:
    Worker()(*words).must()
again = sender(*words, "--timeout", 6)
spare("low-data", "off").must()
spare("fetch").must()
verdict(again.code != 0 or state() != "lost", f"the resend exits {again.code}, and the file is {state()}")
