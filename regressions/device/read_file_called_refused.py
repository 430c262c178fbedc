"""A file that was read is not called refused when another device sends it again under its ID to a mailbox that has filled.
Promises: a resend changes nothing; refused means not stored. Control: the mailbox has room."""

import os
import time

from local_network import CONTROL, ROOT, Worker, need, run, up, verdict

up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
time.sleep(2)
sender, other, reader = Worker(), Worker(), Worker()
(ROOT / "map").write_bytes(os.urandom(600_000))
words = "send", reader.address, "map", "--file", ROOT / "map", "--wait", "--timeout", 5
sender(*words, "--id", "map").must()
need(reader.fetch() == ["map"], "the file did not come")
reader("drop").must()
if not CONTROL:
    other(*words).must()
device = sender.restored()
again = device(*words, "--id", "map")
states = [line["state"] for line in device("history", reader.address).must().lines("message")]
verdict("refused" not in states, f"the resend exits {again.code}, history says {states}, and the reader has read it")
