"""`sync` waits out a swarm's "busy, try again in a second", as it waits out a silence, and empties the outbox.

Promise: W14, W15, L4. Control: the recipient's swarm is paused for 6 s and not 12, so that it never says "busy".
"""

import signal
import time

from local_network import CONTROL, NET, Node, Worker, each, need, run, verdict

DELAYS = [0.3, 0.45, 0.6]


def signal_all(number):
    for member in paused:
        member.process.send_signal(number)


def sync_after(sender_and_delay):
    sender, delay = sender_and_delay
    time.sleep(delay)
    began = time.monotonic()
    return sender("sync", "--timeout", 30).code, round(time.monotonic() - began, 1)


run("local", "up", "--dir", NET, "--nodes", 16).must()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
for node in nodes:
    node.start()
run("network", "status", "--wait", "60s").must()
swarms = run("swarm", "list", "--json").must().lines("swarm")
need(len(swarms) > 1, "there is only one swarm")
names = {str(member).lstrip("n") for member in swarms[0]["members"]}
paused = [node for node in nodes if str(node.listed()["node"]) in names]
need(len(paused) >= 5, "the swarm's members were not found")

# The senders' own mailboxes are in a swarm that keeps running, and the reader's is in the other.
workers = [Worker() for _ in range(16)]
need(all(each(lambda worker: worker("fetch").code == 0, workers)), "a first fetch failed")
signal_all(signal.SIGSTOP)
codes = each(lambda worker: worker("fetch", "--timeout", 4).code, workers, len(workers))
signal_all(signal.SIGCONT)
senders = [worker for worker, code in zip(workers, codes, strict=False) if code == 0][: len(DELAYS)]
need(senders and 5 in codes, "all mailboxes fell in one swarm")
reader, results = workers[codes.index(5)], []
for round_ in range(3):
    time.sleep(3)
    need(all(sender.send(reader.address, f"before {round_}") for sender in senders), "the swarm did not recover")
    for sender in senders:
        sender("send", reader.address, f"queued {round_}", "--timeout", 0).must()
    signal_all(signal.SIGSTOP)
    time.sleep(6 if CONTROL else 12)
    signal_all(signal.SIGCONT)
    results += each(sync_after, zip(senders, DELAYS, strict=False))
failed = [result for result in results if result[0]]
verdict(
    not failed,
    f"{len(failed)} of {len(results)} `sync --timeout 30` gave up on a running swarm; (exit code, seconds): {failed}",
)
