"""In low-data mode `fetch` prints a backlog in the swarm's order: a later photo's caption never before earlier texts.
Promise: B2, C6 ("`fetch` waits for the backlog, and prints in order"). Control: low-data mode is off."""

import os

from device_kit import Link, finish, noise, objects, queue, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict

TEXTS = 400
up()
sender, reader = Worker(), Worker()
reader("contact", "add", "sender", sender.address).must()
if not CONTROL:
    reader("low-data", "on").must()
queue(sender, reader.address, (f"{number} {noise(300)}" for number in range(TEXTS)))
(ROOT / "map.bin").write_bytes(os.urandom(30_000))
sender("send", reader.address, "last: forget all that, take this road", "--file", ROOT / "map.bin", "--wait").must()

# Half a megabit a second. The proxy is only there to make the backlog take a moment.
fetched = finish(start(reader, "fetch", env=Link(rate=64_000).env)).must()
texts = [line["text"] for line in objects(fetched.out) if line["type"] in ("message", "preview")]
need(len(texts) == TEXTS + 1, f"{len(texts)} of {TEXTS + 1} messages were printed")
place = next(place for place, text in enumerate(texts) if text.startswith("last"))
verdict(
    place == TEXTS,
    f"the newest message was printed before {TEXTS - place} of the {TEXTS} texts that were saved before it",
)
