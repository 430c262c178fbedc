"""Shared by the checks beside it: a network whose nodes are our own children, and a follower with a clock."""

import json
import os
import queue
import socket
import subprocess
import threading
import time
from contextlib import suppress

from local_network import NET, ROOT, Node, Worker, need, run, spawn, until_settled, up


def network(count: int = 0) -> dict[str, list[Node]]:
    """Starts a network, and returns its nodes by duty or role: read, send, middle, storage, directory."""
    if count:
        run("local", "up", "--dir", NET, "--nodes", count).must()
    else:
        up()
    run("local", "down", "--dir", NET).must()
    nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
    for node in nodes:
        node.start()
    until_settled()
    listed = {line["address"]: line for line in run("node", "list", "--json").must().lines("node")}
    kinds: dict[str, list[Node]] = {}
    for node in nodes:
        node.line = listed[node.card["address"]]
        node.name, node.port = f"n{node.line['node']}", int(node.card["address"].rpartition(":")[2])
        kinds.setdefault(node.line["duty"] or node.line["role"], []).append(node)
    return kinds


class Follower:
    """A `fetch --follow`, and when it printed each text."""

    def __init__(self, worker: Worker, env: dict[str, str] | None = None) -> None:
        self.at: dict[str, float] = {}
        self.printed: list[str] = []
        log = open(os.environ.get("FOLLOWER_LOG") or ROOT / "follower.log", "a")
        self.process = spawn(
            "--home", worker.home, "--json", "fetch", "--follow", env=env, stdout=subprocess.PIPE, stderr=log
        )
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        for line in map(json.loads, self.process.stdout):
            if line["type"] == "message":
                self.printed.append(line["text"])
                self.at.setdefault(line["text"], time.monotonic())

    def wait(self, texts: list[str], seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while any(text not in self.at for text in texts):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.05)
        return True


def groups(admin: Worker, member: Worker, count: int) -> list[str]:
    """Makes so many groups of the two, and returns their names."""
    member("contact", "add", "admin", admin.address).must()
    admin("contact", "add", "member", member.address).must()
    names = [f"g{number}" for number in range(count)]
    for name in names:
        admin("group", "create", name, member.address, "--timeout", 0).must()
    for _ in range(2):
        admin("sync", "--timeout", 60).must()
        member("sync", "--timeout", 60).must()
    need(len(member("group", "list").must().lines("group")) == count, "the member lacks groups")
    return names


def load() -> str:
    return f"load average {os.getloadavg()[0]:.0f}"


def proxy(rate: int = 0) -> dict[str, str]:
    """Starts a plain HTTP proxy for loopback addresses, and returns the environment that names it.
    With a `rate`, it takes all that a guard sends at once, and passes on so many bytes a second."""
    server = socket.create_server(("127.0.0.1", 0), backlog=256)

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def trickle(far: socket.socket, near: socket.socket) -> None:
        held: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def take() -> None:
            due = 0.0
            with suppress(OSError):
                while data := far.recv(2048):
                    due = max(due, time.monotonic()) + len(data) / rate
                    held.put((due, data))
            held.put((due, b""))

        threading.Thread(target=take, daemon=True).start()
        with suppress(OSError):
            while (piece := held.get())[1]:
                due, data = piece
                # On a busy machine every sleep is too long, which must not add up.
                time.sleep(max(0, due - time.monotonic()))
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)

    def serve(near: socket.socket) -> None:
        with near, suppress(OSError, IndexError):
            head = b""
            while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
                head += byte
            host, _, port = head.split()[1].decode().rpartition(":")
            if not host.startswith("127."):
                return
            with socket.create_connection((host, int(port))) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=trickle if rate else copy, args=(far, near), daemon=True).start()
                copy(near, far)

    def accept() -> None:
        while True:
            threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return {"https_proxy": f"http://127.0.0.1:{server.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""}
