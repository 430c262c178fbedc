"""Behind a captive portal, failed dials cost under 300 kB in the first minute and 1 MB an hour after (L2).

The portal drops UDP, and answers each TCP connection with a redirection. Four devices run `send --wait` for three minutes.
None is a follower, so no exception applies. All bytes on each link count. Control: the link loses all packets.
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from own_network import network
from wire import Wire

from local_network import CONTROL, Worker, each, need, spawn, verdict

DEVICES, MINUTES, UDP = 4, 3, 17
ALLOWED_KB = 300 + (MINUTES - 1) * 1000 // 60


def redirect(connection: socket.socket) -> None:
    with connection, suppress(OSError):
        connection.recv(4096)
        connection.sendall(b"HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n")


def be_the_portal(door: socket.socket) -> None:
    while True:
        threading.Thread(target=redirect, args=(door.accept()[0],), daemon=True).start()


network()
friend, workers = Worker(), each(lambda _: Worker(), range(DEVICES))
each(lambda worker: worker("sync").must(), workers)
portal = socket.create_server(("127.0.0.1", 0), backlog=512)
threading.Thread(target=be_the_portal, args=(portal,), daemon=True).start()
rules = (
    "table ip portal { chain door { type nat hook prerouting priority -100; "
    f"ip saddr 198.18.0.0/16 ip protocol tcp dnat to 127.0.0.1:{portal.getsockname()[1]}; }}; }}\n"
)
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

wires, sends = [Wire(0.3, 30e3, 60e3) for _ in workers], []
for worker, wire in zip(workers, wires, strict=False):
    wire.drops = lambda way, packet: CONTROL or packet[9] == UDP
    with wire.inside():
        words = "--home", worker.home, "send", friend.address, "hello", "--wait", "--timeout", "10m"
        sends.append(spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(60 * MINUTES)
need(all(send.poll() is None for send in sends), "a send ended early")
costs = sorted(sum(wire.bytes) // 1000 for wire in wires)
verdict(costs[-1] < 1.1 * ALLOWED_KB, f"{MINUTES} minutes cost {costs} kB, where {ALLOWED_KB} are allowed")
