"""The count of missed mail leaves out what the device has, also if a cut catch-up is resumed beside another process.
Promise: W13. Control: no other process runs."""

import os
import time

from device_kit import Link, Listener, finish, noise, objects, queue, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

TEXTS = 200
up()
sender, reader = Worker(), Worker()
queue(sender, reader.address, (noise(2000) for _ in range(TEXTS)))
need(finish(start(reader, "sync", "--timeout", 2, env=Link(allowance=150_000).env)).code == 5, "the sync was not cut")
other = reader.restored()
other("sync").must(), other("drop").must()
if not CONTROL:
    (ROOT / "video.bin").write_bytes(os.urandom(3_000_000))
    Listener(reader, "send", sender.address, "--file", ROOT / "video.bin", "--wait", env=Link(up_rate=100_000).env)
    need(within(10, lambda: reader("outbox").must().lines("message")), "the upload was not queued")
    time.sleep(1)
fetched = reader("fetch").must()
printed = len(fetched.lines("message"))
missed = sum(line["count"] for line in objects(fetched.err) if line["type"] in ("dropped", "expired"))
verdict(printed + missed == TEXTS, f"of {TEXTS} messages, {printed} were printed and {missed} reported as missed")
