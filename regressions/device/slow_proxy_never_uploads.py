"""A file of 40 kB, which takes 20 s at 16 kbit/s, is saved through a proxy whose own uplink is that slow.
Promises: L6, L7, F1. Control: the uplink carries 80 kbit/s. It needs the modules of device/."""

import os
import time

from device_kit import Link, finish, start
from local_network import CONTROL, ROOT, Worker, up, verdict

up()
worker, friend, link = Worker(), Worker(), Link(up_rate=10_000 if CONTROL else 2000)
(ROOT / "file").write_bytes(os.urandom(40_000))
began = time.monotonic()
sent = finish(start(worker, "send", friend.address, "--file", ROOT / "file", "--wait", "--timeout", 90, env=link.env))
took, spent = time.monotonic() - began, worker("status").must().lines("status")[0]["bytes_sent"]
verdict(sent.code == 0, f"`send --wait` exits {sent.code} after {took:.0f} s, and has sent {spent} bytes")
