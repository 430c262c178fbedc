"""Followers use an HTTP proxy that reads each connection's TLS hello, as filtering proxies do, and hangs up on what is no whole hello.
Real links pass. Its uplink is down for about 30 s. Afterwards followers must have mail within 5 s, and sending must resume within 15 s (L3).
Only a wait of over 15 s is judged. Control: the proxy passes whatever it is sent."""

from own_network import network

import json
import socket
import subprocess
import threading
import time
from contextlib import suppress

from local_network import CONTROL, Worker, each, need, spawn, verdict

FOLLOWERS, OUTAGE, LATE, PATIENCE = 6, 28, 15, 75


def pipe(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class Proxy:
    def __init__(self) -> None:
        self.door, self.is_down, self.open = socket.create_server(("127.0.0.1", 0)), False, []
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            threading.Thread(target=self.carry, args=(self.door.accept()[0],), daemon=True).start()

    def carry(self, near: socket.socket) -> None:
        with near, suppress(OSError, IndexError):
            host, _, port = near.recv(4096).split()[1].decode().rpartition(":")
            if self.is_down:
                return near.sendall(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
            with socket.create_connection((host, int(port))) as far:
                self.open.append(near)
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                hello = near.recv(65536)
                if CONTROL or len(hello) > 43:
                    far.sendall(hello)
                    threading.Thread(target=pipe, args=(far, near), daemon=True).start()
                    pipe(near, far)

    def fail(self) -> None:
        self.is_down = True
        for near in self.open:
            with suppress(OSError):
                near.shutdown(socket.SHUT_RDWR)


def wait_after_outage(place: int) -> float:
    worker, friend, proxy, printed = workers[place], friends[place], Proxy(), threading.Semaphore(0)
    env = {name: "" for name in ("NO_PROXY", "no_proxy")}
    env |= {name: f"http://127.0.0.1:{proxy.door.getsockname()[1]}" for name in ("HTTPS_PROXY", "https_proxy")}
    words = "--home", worker.home, "--json", "fetch", "--follow"
    lines = map(json.loads, spawn(*words, env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout)
    threading.Thread(target=lambda: [printed.release() for it in lines if it["type"] == "message"], daemon=True).start()
    need(friend.send(worker.address, "hello", 30) and printed.acquire(timeout=30), "a follower got no mail")
    need(proxy.open, "the proxy was not used")
    time.sleep(3)
    proxy.fail()
    time.sleep(1)
    need(friend.send(worker.address, "leave now", 30), "a send failed")
    time.sleep(OUTAGE + 2 * place)
    proxy.is_down, ended = False, time.monotonic()
    printed.acquire(timeout=PATIENCE)
    return time.monotonic() - ended


network()
workers, friends = (each(lambda _: Worker(), range(FOLLOWERS), 4) for _ in range(2))
waits = sorted(each(wait_after_outage, range(FOLLOWERS)))
shown = ", ".join(f"{wait:.0f}" if wait < PATIENCE else f"over {PATIENCE}" for wait in waits)
verdict(waits[-1] < LATE, f"once the outage had ended, the followers had their mail after {shown} s")
