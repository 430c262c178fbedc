"""A follower in many groups has new mail within 5 s after an ordinary rolling restart of middles and storage nodes.

Promises: B2, L1, L13. One node is down at a time, by SIGTERM, and `node ready` is awaited before the next.
The follower's own link and its guards are never touched. Control: the same waits, and no restart.
"""

import os
import signal
import time

from link_tools import Follower, groups, load, network
from local_network import CONTROL, Worker, need, run, verdict

GROUPS = int(os.environ.get("GROUPS_COUNT", 200))
PATIENCE = int(os.environ.get("PATIENCE", 100))

nodes = network()
poster, reader, friend = Worker(), Worker(), Worker()
names = groups(poster, reader, GROUPS)
follower = Follower(reader)


def delays(label: str, patience: float) -> list[float]:
    """From each acknowledgment to the follower's line: its own mailbox first, then ten groups."""
    saved = {}
    for sender, to in [(friend, reader.address), *((poster, name) for name in names[:: GROUPS // 10])]:
        text = f"{label} {to}"
        need(sender.send(to, text), "a send was not saved")
        saved[text] = time.monotonic()
    follower.wait(list(saved), patience)
    return [max(0, follower.at.get(text, time.monotonic()) - at) for text, at in saved.items()]


time.sleep(3)
need(max(delays("before", 10)) < 5, "the follower never worked")
for node in nodes["middle"] + nodes["storage"]:
    if not CONTROL:
        node.stop(signal.SIGTERM)
        node.start()
    run("node", "ready", node.name, "--wait", "30s").must()
    time.sleep(3)
run("network", "status", "--wait", "30s").must()
time.sleep(5)
own, *posts = delays("after", PATIENCE)
need(follower.process.poll() is None, "the follower ended")
late, never = sum(it > 5 for it in [own, *posts]), sum(it >= PATIENCE for it in [own, *posts])
verdict(
    not late,
    f"on a healthy network {late} of {1 + len(posts)} saved messages took over 5 s, and {never} had not come "
    f"after {PATIENCE} s; own mailbox {own:.1f} s, slowest group {max(posts):.1f} s ({GROUPS} groups, {load()})",
)
