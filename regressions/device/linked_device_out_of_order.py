#!/usr/bin/env python3
"""Ordered: a linked device's `fetch` prints a mailbox in order, and its rows rise. The control restores it instead."""

import json
import random

from linked_kit import history, linked
from local_network import CONTROL, Worker, need, up, verdict

up()
old, writer, draw = Worker(), Worker(), random.Random(1)
old("contact", "add", "writer", writer.address).must()
lines = (json.dumps({"to": old.address, "text": f"{n:04} {draw.randbytes(600).hex()}"}) for n in range(2000))
writer("send", "--json-lines", "--wait", stdin="\n".join(lines) + "\n").must()
old("sync").must()
new = old.restored() if CONTROL else linked(old)
printed = [int(line["text"][:4]) for line in new("fetch").must().lines("message")]
by_row = [int(line["text"][:4]) for line in sorted(history(new, writer.address), key=lambda line: line["row"])]
need(len(by_row) == 2000, f"{len(by_row)} came")
jumps = [[(a, b) for a, b in zip([-1, *order], order, strict=False) if b != a + 1] for order in (printed, by_row)]
verdict(not any(jumps), f"jumps as printed {jumps[0]}, and by row {jumps[1]}")
