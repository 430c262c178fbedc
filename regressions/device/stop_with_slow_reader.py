"""`fetch --follow | slow-program`, stopped with SIGTERM and started again, prints each message once: only `kill -9` may repeat.
Promise: W10, B3. Control: the program reads at once."""

import threading
import time
from collections import Counter

from device_kit import noise, objects, queue, start
from local_network import CONTROL, Worker, need, up, verdict

TEXTS = 300
up()
sender, reader = Worker(), Worker()
queue(sender, reader.address, (f"{number} {noise(100)}" for number in range(TEXTS)))
reader("sync").must()
follower, lines = start(reader, "fetch", "--follow"), []


def handle() -> None:
    """A program that takes a fifth of a second over each message, and reads to the end of its input."""
    for line in follower.stdout:
        lines.append(line)
        time.sleep(0 if CONTROL or follower.poll() is not None else 0.2)


handler = threading.Thread(target=handle, daemon=True)
handler.start()
time.sleep(2)
follower.terminate()
code = follower.wait()
handler.join()
first = objects("".join(lines))
counts = Counter(line["row"] for line in first + reader("fetch").must().lines("message"))
need(len(counts) == TEXTS, f"{len(counts)} of {TEXTS} were printed")
twice, torn = sum(count > 1 for count in counts.values()), len(lines) - len(first)
verdict(
    not twice and not torn,
    f"SIGTERM gave exit {code}; {twice} of {TEXTS} messages were printed twice, and {torn} line was cut short",
)
