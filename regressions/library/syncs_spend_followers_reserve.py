"""A follower with one refused file is not left too poor to dial by `sync` on its home. Promises: L3, L5, W3. Commands only.

`sync` is run 12 times beside `fetch --follow`, as a timer would. Then the relays are restarted. Control: no `sync`.
"""

import os
import signal
import subprocess
import time

from local_network import CONTROL, NET, ROOT, Node, Worker, each, need, run, spawn, up, verdict, within

up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
relays = [node for node in nodes if node.card["role"] == "relay"]
each(Node.start, nodes)
run("network", "status", "--wait", "40s").must()
run("network", "set", "--mailbox-bytes", 10_000).must()
time.sleep(3)

worker, full, friend, printed = Worker(), Worker(), Worker(), ROOT / "printed"
spawn("--home", worker.home, "fetch", "--follow", stdout=printed.open("w"), stderr=subprocess.DEVNULL)
need(
    friend.send(worker.address, "first") and within(10, lambda: "first" in printed.read_text()),
    "the follower never worked",
)
(ROOT / "report").write_bytes(os.urandom(100_000))
need(
    worker("send", full.address, "--file", ROOT / "report", "--wait", "--timeout", 3).code == 3,
    "the file was not refused",
)
for _ in range(12):
    if not CONTROL:
        worker("sync", "--timeout", 4)
    time.sleep(1)

each(lambda relay: relay.stop(signal.SIGTERM), relays)
each(Node.start, relays)
need(friend.send(worker.address, "second", 40), "the relays did not come back")
back = time.monotonic()
sent = worker.send(friend.address, "later", 150)
sent_in = time.monotonic() - back
shown = within(15 - sent_in, lambda: "second" in printed.read_text())
verdict(
    sent and sent_in <= 15 and shown,
    f"after the relays were back, `send --wait` to an empty mailbox {'took' if sent else 'failed after'} "
    f"{sent_in:.0f} s, and the follower {'had' if shown else 'lacked'} its mail by then",
)
