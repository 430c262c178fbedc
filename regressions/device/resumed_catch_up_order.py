"""A catch-up that was cut twice, and is finished by `fetch` while an upload runs in another window, keeps the swarm's order and reports
no loss that did not happen. One sender, plain texts, a sound network. Promise: B2, C6, W11, W3, C9. Control: no upload runs."""

import os
import time

from device_kit import Link, Listener, finish, noise, objects, queue, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

up()
sender, reader, texts = Worker(), Worker(), []
for day in range(2):
    texts += [f"{day} {number} {noise(1000)}" for number in range(180)]
    queue(sender, reader.address, texts[-180:])
    cut = finish(start(reader, "sync", "--timeout", 2, env=Link(allowance=90_000).env))
    need(cut.code == 5, f"the sync that was to be cut exited with {cut.code}")
if not CONTROL:
    (ROOT / "video.bin").write_bytes(os.urandom(3_000_000))
    Listener(reader, "send", sender.address, "--file", ROOT / "video.bin", "--wait", env=Link(up_rate=100_000).env)
    need(within(10, lambda: reader("outbox").must().lines("message")), "the upload was not queued")
    time.sleep(1)
fetched = reader("fetch").must()
lines = fetched.lines("message")
need(sorted(line["text"] for line in lines) == sorted(texts), f"{len(lines)} of {len(texts)} were printed")
places = [texts.index(line["text"]) for line in lines]
early = sum(place > min(places[at:]) for at, place in enumerate(places))
rows = [row for _, row in sorted(zip(places, (line["row"] for line in lines), strict=False))]
falling = sum(row > min(rows[at:]) for at, row in enumerate(rows))
losses = reader("status").must().lines("status")[0]["losses"]
warned = any(line["type"] == "loss" for line in objects(fetched.err))
verdict(
    not (early or falling or losses),
    f"{early} messages were printed before earlier ones, {falling} have a higher row than a later one; "
    f"losses in `status`: {losses}, warned: {warned}",
)
