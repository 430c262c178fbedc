"""A local network on which days pass in seconds, and a worker's link that counts bytes. Needs cc.

A preloaded shim adds an offset to the clocks of this check's own processes. The machine's clocks are never touched.
"""

import ctypes
import json
import mmap
import os
import queue
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from local_network import (
    MEMORY,
    NET,
    ROOT,
    Node,
    Result,
    Worker,
    need,
    run,
    spare_address,
    spawn,
    until_settled,
    up,
    within,
)

HOUR, DAY = 3600, 86400
SHIM = ROOT / "clocks.so"


class Dials(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("wall", "boot", "running", "awake", "was_read", "stepped")]


def clocks(name: str) -> tuple[Dials, dict[str, str]]:
    """Clocks that can be put forward, and the environment of a process that has them."""
    if not SHIM.exists():
        words = ["cc", "-O2", "-shared", "-fPIC", "-o", SHIM, Path(__file__).with_name("clocks.c"), "-ldl"]
        need(shutil.which("cc") and subprocess.run(words).returncode == 0, "the shim did not build")
    path = MEMORY / f"{name}.clocks"
    path.write_bytes(bytes(ctypes.sizeof(Dials)))
    with path.open("r+b") as file:
        return Dials.from_buffer(mmap.mmap(file.fileno(), 0)), {"LD_PRELOAD": str(SHIM), "CLOCK_DIALS": str(path)}


class World:
    """The smallest network. Every process started after this has the world's clocks."""

    def __init__(self) -> None:
        up()
        run("local", "down", "--dir", NET).must()
        self.dials, env = clocks("world")
        os.environ.update(env)
        self.nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
        self.members = [node for node in self.nodes if node.card["role"] == "storage"]
        for member in self.members:
            member.env = {"CLOCK_STEPS": "1"}
        for node in self.nodes:
            node.start()
        until_settled()
        need(self.dials.was_read, "the nodes do not read the shim's clocks")

    def join(self, role: str, count: int) -> list[Node]:
        """Sets up, starts and admits new nodes, each on a host of its own."""
        joined = []
        for _ in range(count):
            name = f"new{len(self.nodes)}"
            folder, address = ROOT / name, spare_address()
            run(
                "node",
                "init",
                "--dir",
                folder,
                "--role",
                role,
                "--address",
                address,
                "--host",
                name,
                "--network",
                NET / "network.toml",
            ).must()
            joined.append(Node(folder))
            self.nodes.append(joined[-1])
            joined[-1].start()
        run("network", "admit", *(node.folder for node in joined), "--shared-address").must()
        until_settled()
        return joined

    def retire(self, nodes: list[Node]) -> None:
        run("node", "retire", *(f"n{node.listed()['node']}" for node in nodes)).must()
        need(within(60, lambda: not any(node.running() for node in nodes)), "the retired nodes did not exit")
        run("network", "status", "--wait", "60s").must()

    def passes(self, seconds: float, step: int = DAY) -> None:
        """Lets time pass for mail, keys and calendars. A first minute gets new mail its stamp.

        Timers do not jump, so a canary has each shard look at its clock, as an idle one does each minute.
        """
        left, size = int(seconds), 60
        while left > 0:
            size = min(size, left)
            stepped = self.dials.stepped + 2 * size * len(self.members)
            self.dials.running += size
            self.dials.wall += size
            need(within(120, lambda: self.dials.stepped == stepped), "the storage nodes' clocks did not catch up")
            run("check")
            left, size = left - size, step


def objects(text: str) -> list[dict[str, Any]]:
    found = []
    for line in text.splitlines():
        try:
            found.append(json.loads(line))
        except ValueError:
            pass
    return found


def start(worker: Worker, *words: object, env: dict[str, str] | None = None) -> subprocess.Popen[str]:
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return spawn("--home", worker.home, "--json", *words, env=env, **streams)


def finish(child: subprocess.Popen[str]) -> Result:
    out, err = child.communicate()
    return Result(child.returncode, out or "", err or "")


class Listener:
    """A command whose output is read as it comes."""

    def __init__(self, worker: Worker, *words: object, env: dict[str, str] | None = None) -> None:
        self.child = start(worker, *words, env=env)
        self.lines: list[dict[str, Any]] = []
        for stream in self.child.stdout, self.child.stderr:
            threading.Thread(target=self._read, args=(stream,), daemon=True).start()

    def _read(self, stream: Any) -> None:
        for line in stream:
            self.lines += objects(line)

    def texts(self) -> list[str]:
        return [line["text"] for line in self.lines if line["type"] == "message"]


class Link:
    """An HTTP proxy on loopback that stands for a worker's link, of `rate` bytes a second and `delay` each way. Give `env` to its commands."""

    def __init__(self, rate: float = float("inf"), delay: float = 0) -> None:
        self.rate, self.delay, self.up, self.down = rate, delay, 0, 0
        self._free_at = {True: 0.0, False: 0.0}
        self._server = socket.create_server(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{self._server.getsockname()[1]}"
        self.env = {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}
        self._ends: list[socket.socket] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        """Ends the connections that are open."""
        while self._ends:
            try:
                self._ends.pop().shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._serve, args=(self._server.accept()[0],), daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        try:
            head = b""
            while not head.endswith(b"\r\n\r\n"):
                if not (byte := near.recv(1)):
                    return near.close()
                head += byte
            host, _, port = head.split()[1].decode().rpartition(":")
            if not host.startswith("127.") and host != "localhost":
                return near.close()
            far = socket.create_connection((host, int(port)))
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._ends += near, far
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except OSError:
            return near.close()
        threading.Thread(target=self._copy, args=(near, far, True), daemon=True).start()
        self._copy(far, near, False)

    def _copy(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        on_the_way: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver() -> None:
            try:
                while (piece := on_the_way.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
                    self.up, self.down = self.up + len(piece[1]) * is_up, self.down + len(piece[1]) * (not is_up)
            except OSError:
                pass
            for end in source, sink:
                try:
                    end.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1400 if self.rate < 100_000 else 8192):
                left_at = self._free_at[is_up] = max(self._free_at[is_up], time.monotonic()) + len(data) / self.rate
                time.sleep(max(0, left_at - time.monotonic()))
                on_the_way.put((left_at + self.delay, data))
        except OSError:
            pass
        on_the_way.put((0, b""))
