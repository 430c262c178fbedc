"""N1240, L10: over TCP a follower gets its older texts before a large file that nobody asked for.

The proxy passes on 100 kB a second. Control: no file waits.
"""

import base64
import os
import time

from link_tools import Follower, load, network, proxy
from local_network import CONTROL, ROOT, Worker, each, need, verdict

COUNT, BYTES, RATE = 500, 4000, 100_000

network()
reader, friend, *writers = each(lambda _: Worker(), range(6), 4)
for worker in friend, *writers:
    reader("contact", "add", f"w{worker.home.parent.name}", worker.address).must()
reader("sync").must()
texts = [base64.b64encode(os.urandom(BYTES)).decode() for _ in range(COUNT)]


def write(place: int) -> None:
    for text in texts[place :: len(writers)]:
        writers[place]("send", reader.address, text, "--timeout", 0).must()
    writers[place]("sync").must()


each(write, range(len(writers)))
if not CONTROL:
    (ROOT / "file").write_bytes(os.urandom(8_000_000))
    friend("send", reader.address, "--file", ROOT / "file", "--wait").must()
began, follower = time.monotonic(), Follower(reader, proxy(RATE))
need(follower.wait(texts, 120), "the texts never came")
took, floor = time.monotonic() - began, COUNT * BYTES / RATE
verdict(took < floor * 1.5, f"the older texts took {took:.0f} s, and their bytes need {floor:.0f} ({load()})")
