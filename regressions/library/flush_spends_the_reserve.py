"""One full mailbox neither stalls `flush` nor leaves a client too poor to dial. Promises: L3, L5, A6 (docs/reference/retries.md, first section).

A bot has one file refused, and calls `flush` after each of 12 texts to somebody else. Then the relays are restarted.
Control: it calls `wait_saved` in the place of `flush`.
"""

import signal
import time

from local_network import CONTROL, NET, Node, Worker, each, need, run, up, verdict, within
from programs import Integrator, example

program = example("integrator")
up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
relays = [node for node in nodes if node.card["role"] == "relay"]
each(Node.start, nodes)
run("network", "status", "--wait", "40s").must()
run("network", "set", "--mailbox-bytes", 10_000).must()
time.sleep(3)

worker, full, friend = Worker(), Worker(), Worker()
bot = Integrator(program, worker, "push")
bot("file", full.address, 100_000, 1, "plain")
need(within(20, lambda: bot.counts()["refused"]), "the file was not refused")
stalled = 0
for number in range(12):
    row = bot("text", friend.address, f"text{number}")
    stalled += not CONTROL and not bot.ends("flush", 5)
    need(bot("wait", row, 10) == "Saved", "a text was not saved")
    time.sleep(1)

each(lambda relay: relay.stop(signal.SIGTERM), relays)
each(Node.start, relays)
need(friend.send(worker.address, "news", 40), "the relays did not come back")
back = time.monotonic()
row, took = bot("text", friend.address, "later"), {}


def is_through() -> bool:
    for what, is_done in ("got mail", bot.counts()["new"]), ("sent mail", bot("state", row) == "Saved"):
        if is_done:
            took.setdefault(what, round(time.monotonic() - back))
    return len(took) == 2


within(170, is_through)
verdict(
    not stalled and len(took) == 2 and max(took.values()) <= 15,
    f"{stalled} of 12 flushes did not end in 5 s; after the relays were back the bot "
    + " and ".join(f"{what} in {took.get(what, 'over 170')} s" for what in ("got mail", "sent mail")),
)
