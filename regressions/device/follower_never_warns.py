"""A follower in low-data mode is warned from four days before a held file expires. Promise: F8. Control: a plain `fetch`."""

import os
import time

from device_kit import Listener
from local_network import CONTROL, ROOT, Worker, need, run, up, verdict, within

up()
run("network", "set", "--retention", "3d", "--yes").must()
sender, reader = Worker(), Worker()
reader("low-data", "on").must()
if not CONTROL:
    listener = Listener(reader, "fetch", "--follow")
    need(sender.send(reader.address, "hello") and within(10, listener.texts), "the follower never worked")
time.sleep(5)
(ROOT / "map.bin").write_bytes(os.urandom(100_000))
sender("send", reader.address, "--file", ROOT / "map.bin", "--wait").must()
if CONTROL:
    listener = Listener(reader, "fetch")
need(within(10, lambda: any(line["type"] == "preview" for line in listener.out)), "no preview was printed")
is_warned = within(75, lambda: any(line["type"] == "expiring" for line in listener.err))
verdict(is_warned, f"with three days left, warned: {is_warned}")
