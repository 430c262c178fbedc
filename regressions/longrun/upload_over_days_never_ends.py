"""A file that takes more than one visit to the link is saved in the end, and each cut repeats only what was in flight.

Promises: L6, W5, B6. A worker has a link every second day, each time for 40% of a 5 MB file.
A small file waits behind it. Control: the visits are an hour apart.
"""

import os
import time

from days import DAY, HOUR, Link, World, finish, start
from local_network import CONTROL, ROOT, Worker, need, verdict

SIZE, SHARE, VISITS = 5_000_000, 0.4, 7
world = World()
sender, reader = Worker(), Worker()
file = ROOT / "survey.bin"
file.write_bytes(os.urandom(SIZE))
sender("send", reader.address, "the survey", "--file", file, "--timeout", 0).must()
(small := ROOT / "sketch.bin").write_bytes(os.urandom(40_000))
sender("send", reader.address, "a small file", "--file", small, "--timeout", 0).must()
link = Link(rate=1_000_000)
for visit in range(1, VISITS + 1):
    before, child, deadline = link.up, start(sender, "sync", env=link.env), time.monotonic() + 25
    while child.poll() is None and link.up - before < SHARE * SIZE and time.monotonic() < deadline:
        time.sleep(0.005)
    link.cut()
    child.terminate()
    finish(child)
    owed = [line["state"] for line in sender("outbox").must().lines("message")]
    print(f"visit {visit}: {link.up / SIZE:.2f} times the file sent so far; in the outbox: {owed}", flush=True)
    if len(reader.fetch()) == 2:
        break
    need(link.up - before >= SHARE * SIZE, "the visit did not use its share of the link")
    world.passes(HOUR if CONTROL else 2 * DAY)
verdict(
    len(reader.shown) == 2 and link.up < 1.5 * SIZE,
    f"after {visit} visits and {link.up / SIZE:.1f} times the file, {len(reader.shown)} of 2 files have arrived",
)
