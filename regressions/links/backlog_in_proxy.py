"""N1120: behind a proxy with a deep buffer, new mail does not wait for a backlog of texts (as N782, for a file).

Promises: L1, L10. The proxy passes on 50 kB a second. Control: the same bytes wait as one file.
"""

import base64
import os
import time

from link_tools import Follower, load, network, proxy
from local_network import CONTROL, ROOT, Worker, each, need, verdict

COUNT, BYTES, RATE = 600, 4000, 50_000

network()
reader, friend, *writers = each(lambda _: Worker(), range(6), 4)
for worker in friend, *writers:
    reader("contact", "add", f"w{worker.home.parent.name}", worker.address).must()
reader("sync").must()
if CONTROL:
    (ROOT / "file").write_bytes(os.urandom(COUNT * BYTES))
    friend("send", reader.address, "--file", ROOT / "file", "--wait").must()
else:

    def write(writer: Worker) -> None:
        for _ in range(COUNT // len(writers)):
            writer("send", reader.address, base64.b64encode(os.urandom(BYTES)).decode(), "--timeout", 0).must()
        writer("sync").must()

    each(write, writers)
Follower(reader, proxy(RATE))
time.sleep(8)
took = []
for text in "one", "two", "three":
    need(friend.send(reader.address, text), "a send was not saved")
    saved = time.monotonic()
    # `fetch` prints in the swarm's order, and so after any backlog. `history` shows what has come.
    while f'"{text}"' not in reader("history", friend.address).must().out and time.monotonic() < saved + 60:
        time.sleep(0.2)
    took.append(round(time.monotonic() - saved, 1))
    time.sleep(3)
verdict(max(took) <= 5, f"new texts took {took} s ({load()})")
