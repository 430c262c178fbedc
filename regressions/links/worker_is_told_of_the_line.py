"""N4021: a command in a crowded guard's line says so, keeps quiet, outlasts its timeout, sends, and then has its mail.

Stand-ins at the read guards' addresses speak the words of docs/protocol/appointments.md, until the guards are back.
"""

import json
import socket
import subprocess
import threading
import time
from contextlib import suppress

from link_tools import network
from local_network import Worker, need, spawn, verdict, within

PREFIX, COOKIE, WAIT_2_S = b"\xc2\xff", bytes(range(16)), b"\x02\xd0\x0f"

guards = network()["read"]
alice, bob = Worker(), Worker()
alice("sync").must()
need(bob.send(alice.address, "for Alice"), "Bob's text was not saved")
alice("send", bob.address, "for Bob", "--timeout", 0)
heard: list[bytes] = []
done = threading.Event()


def stand_in(address: str) -> None:
    host, _, port = address.rpartition(":")
    with socket.socket(type=socket.SOCK_DGRAM) as door:
        door.bind((host, int(port)))
        door.settimeout(0.05)
        while not done.is_set():
            with suppress(TimeoutError):
                packet, sender = door.recvfrom(2000)
                heard.append(packet)
                if len(packet) >= 1200:
                    door.sendto(PREFIX + packet[6:22] + b"\x00" + COOKIE, sender)
                elif packet[18:] == b"\x01" + COOKIE + b"\x00":
                    door.sendto(packet[:18] + WAIT_2_S, sender)


for guard in guards:
    guard.stop()
stand_ins = [threading.Thread(target=stand_in, args=[guard.card["address"]]) for guard in guards]
for thread in stand_ins:
    thread.start()
words = "--home", alice.home, "--json", "sync", "--timeout", 7
sync = spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
need(within(20, lambda: any(packet.startswith(PREFIX) for packet in heard)), "nobody asked for a place")
time.sleep(1)
heard.clear()
time.sleep(9)
status, packets = alice("status").must().lines("status")[0], [len(packet) for packet in heard]
done.set()
for thread, guard in zip(stand_ins, guards, strict=True):
    thread.join()
    guard.start()
notices = [line for line in map(json.loads, sync.communicate()[1].splitlines()) if line["type"] == "in_line"]
verdict(
    (sync.returncode, len(notices), status["queued"], alice.fetch()) == (0, 1, 0, ["for Alice"])
    and status["in_line_seconds"]
    and len(packets) <= 5
    and set(packets) == {36},
    f"sync exits {sync.returncode} and says {notices}; in line it sent {packets}, and its status was {status}",
)
