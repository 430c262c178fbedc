#!/usr/bin/env python3
"""A middle relay that restarts cleanly every 59 minutes has a new onion key after 15 days of running time.

Days pass by a preloaded offset to that one process's clocks.

Promise: P18, "A seized node gives up its onion keys of the last 28 days at most". docs/protocol/onion.md: a node replaces its key "after 14 days of running time".
Control: it restarts every 61 minutes.
"""

import signal
import time

from days import DAY, clocks
from local_network import CONTROL, NET, Node, need, run, up, verdict

LIFE, DAYS = (61 if CONTROL else 59) * 60, 15
up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
for node in nodes:
    node.start()
run("network", "status", "--wait", "60s").must()
middle = next(node for node in nodes if node.card["role"] == "relay" and node.listed()["duty"] == "middle")
dials, middle.env = clocks("middle")
keys = middle.folder / "keys" / "onion-keys"
first_key, log = keys.read_bytes()[-32:], middle.folder.parent.parent.parent / f"{middle.folder.name}.log"


def restart():
    middle.stop(signal.SIGTERM)
    lines = len(log.read_text().splitlines())
    dials.was_read = 0
    middle.start()
    while not dials.was_read or len(log.read_text().splitlines()) < lines + 1:
        need(middle.running(), "the middle did not start")
        time.sleep(0.005)
    time.sleep(0.08)


restart()
lives = DAYS * DAY // LIFE + 1
for _ in range(lives):
    dials.running += LIFE
    time.sleep(0.1)
    restart()
run("network", "status", "--wait", "60s")
is_same = keys.read_bytes()[-32:] == first_key
verdict(
    not is_same,
    f"after {DAYS} days of running, in {lives} lives of {LIFE // 60} minutes, the middle has {'the same' if is_same else 'a new'} onion key",
)
