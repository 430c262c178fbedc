"""A file that its recipient has read is not called refused when a restored device sends it again, packed another way or (--printed)
under its printed ID, to a mailbox that has filled. Promises: C10, C13. Control: the mailbox has room."""

import os
import sys
import time
from local_network import CONTROL, ROOT, Worker, need, run, up, verdict

up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
time.sleep(2)
sender, other, reader = Worker(), Worker(), Worker()
(ROOT / "map").write_text(os.urandom(450_000).hex())
(ROOT / "fill").write_bytes(os.urandom(900_000))
is_printed = "--printed" in sys.argv
words = "send", reader.address, "map", "--file", ROOT / "map", "--wait", "--timeout", 8
label = sender(*words, *([] if is_printed else ["--id", "map"])).must().lines("sent")[0]["id"]
need(reader.fetch() == ["map"], "the file did not come")
reader("drop").must()
if not CONTROL:
    other("send", reader.address, "fill", "--file", ROOT / "fill", "--wait").must()
again = sender.restored()(*words, "--id", label, *([] if is_printed else ["--no-compress"]))
verdict(again.code != 3, f"the resend exits {again.code}; the reader has read it")
