"""A worker whose relays have all been retired while they were away recovers by the network's DNS name.

Promises: L9, B2. The network had 18 relays (or $RELAYS). Control: it had nine. The name is `localhost`, and leads to a new read guard.
"""

import os
import socket
import threading
import time

from days import Listener, World
from local_network import CONTROL, NET, Worker, each, need, run, verdict, within

RELAYS, PATIENCE = 9 if CONTROL else int(os.environ.get("RELAYS", 18)), int(os.environ.get("PATIENCE", 120))
door, calls = socket.create_server(("127.0.0.1", 0)), []


def copy(source: socket.socket, sink: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def answer_at_the_name(guard: str) -> None:
    host, _, port = guard.rpartition(":")
    while True:
        near, far = door.accept()[0], socket.create_connection((host, int(port)))
        calls.append(time.monotonic())
        for ends in (near, far), (far, near):
            threading.Thread(target=copy, args=ends, daemon=True).start()


world = World()
if RELAYS > 9:
    world.join("relay", RELAYS - 9)
run("network", "set", "--dns-name", f"localhost:{door.getsockname()[1]}").must()
(NET / "invite").write_text(run("network", "invite").must().out)
away = each(lambda _: Worker(), range(8), 4)
each(lambda worker: worker("sync").must(), away, 4)

old = [node for node in world.nodes if node.card["role"] == "relay"]
new = world.join("relay", 9)
world.retire(old)
guard = next(line["address"] for line in (node.listed() for node in new) if "read" in line["duty"])
threading.Thread(target=answer_at_the_name, args=(guard,), daemon=True).start()
# A new device with the old invite has no map, and shows that the name works.
sender = Worker()
need(all(sender.send(worker.address, "hello", 60) for worker in away) and calls, "the name leads to no guard")

calls.clear()
followers = [Listener(worker, "fetch", "--follow") for worker in away[:4]]
deadline = time.monotonic() + PATIENCE


def fetch_again_and_again(worker: Worker) -> bool:
    while not worker.fetch(timeout=30) and time.monotonic() < deadline - 15:
        pass
    return bool(worker.shown)


fetched = sum(each(fetch_again_and_again, away[4:]))
within(deadline - time.monotonic(), lambda: all(follower.texts() for follower in followers))
followed = sum(bool(follower.texts()) for follower in followers)
verdict(
    (followed, fetched) == (4, 4),
    f"with {RELAYS} old relays, in {PATIENCE} s: {followed} of 4 followers and {fetched} of 4 who kept running `fetch` got their mail;"
    f" the name was called {len(calls)} times (load {os.getloadavg()[0]:.0f})",
)
