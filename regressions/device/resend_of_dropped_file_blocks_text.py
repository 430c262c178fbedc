"""A repeated send of a file that was read and dropped does not keep later text out of a mailbox that has room for it.
Promises: a repeat under --id changes nothing; text does not wait for files. Control: a new file of that size in its place."""

import os
import time

from local_network import CONTROL, ROOT, Worker, need, run, up, verdict

up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
time.sleep(2)
sender, other, reader = Worker(), Worker(), Worker()
(ROOT / "map").write_bytes(os.urandom(600_000))
words = "send", reader.address, "map", "--file", ROOT / "map", "--wait", "--timeout", 6
sender(*words, "--id", "map").must()
need(reader.fetch() == ["map"], "the file did not come")
reader("drop").must()
other(*words).must()
again = sender(*words, "--id", "map 2" if CONTROL else "map")
text = sender("send", reader.address, "help", "--wait", "--timeout", 6)
urgent = sender("send", reader.address, "now", "--urgent", "--wait", "--timeout", 6)
need(other.send(reader.address, "there is room"), "the mailbox has no room for text")
states = [(line["text"], line["state"]) for line in sender("history", reader.address).must().lines("message")]
reader("fetch").must()
reader("drop").must()
later = sender("sync")
verdict(
    text.code == 0 and later.code == 0,
    f"with room `sync` exits {later.code}. Without, "
    f"the file exits {again.code}, the text {text.code}, an urgent one {urgent.code}: {states}",
)
