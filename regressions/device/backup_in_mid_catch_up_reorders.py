#!/usr/bin/env python3
"""Ordered: a device restored from a backup taken in mid catch-up prints the backlog in order. The control uses no backup."""

import json
import random
import subprocess

from linked_kit import backup, from_backup, history
from local_network import CONTROL, Worker, need, spawn, up, verdict, within
from slow_link import SlowLink

up()
old, writer, draw = Worker(), Worker(), random.Random(1)
old("contact", "add", "writer", writer.address).must()
lines = (json.dumps({"to": old.address, "text": f"{n:04} {draw.randbytes(300).hex()}"}) for n in range(900))
writer("send", "--json-lines", "--wait", stdin="\n".join(lines) + "\n").must()
sync = spawn("--home", old.home, "sync", env=SlowLink(0.1, 20_000).env, stderr=subprocess.DEVNULL)
need(within(30, lambda: len(history(old, "writer")) > 50), "nothing came")
sync.terminate()
sync.wait()
new = old.restored() if CONTROL else from_backup(old, backup(old))
printed = [int(text[:4]) for text in new.fetch()]
jumps = [(a, b) for a, b in zip([-1, *printed], printed, strict=False) if b != a + 1]
verdict(printed == list(range(900)), f"{len(printed)} printed, with jumps {jumps}")
