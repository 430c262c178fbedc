"""Shared by the checks of a worker's device: a slow link, a backlog, and commands that run in the background."""

import base64
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterable
from typing import Any

from local_network import Result, Worker, need, spawn


def noise(characters: int) -> str:
    """Text that hardly compresses."""
    return base64.b64encode(os.urandom(characters)).decode()[:characters]


def queue(sender: Worker, to: str, texts: Iterable[str]) -> None:
    """Queues the texts in order, and has all of them saved."""
    for text in texts:
        sender("send", to, text, "--timeout", 0).must()
    sender("sync").must()


def objects(text: str) -> list[dict[str, Any]]:
    """The whole JSON lines in a command's output."""
    found = []
    for line in text.splitlines():
        try:
            found.append(json.loads(line))
        except ValueError:
            pass
    return found


def start(worker: Worker, *words: object, env: dict[str, str] | None = None, **streams: Any) -> subprocess.Popen[str]:
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **streams}
    return spawn("--home", worker.home, "--json", *words, env=env, **streams)


def finish(child: subprocess.Popen[str]) -> Result:
    out, err = child.communicate()
    return Result(child.returncode, out or "", err or "")


class Listener:
    """A command whose output is read as it comes."""

    def __init__(self, worker: Worker, *words: object, env: dict[str, str] | None = None) -> None:
        self.child = start(worker, *words, env=env)
        self.out: list[dict[str, Any]] = []
        self.err: list[dict[str, Any]] = []
        streams = (self.child.stdout, self.out), (self.child.stderr, self.err)
        self._threads = [threading.Thread(target=self._read, args=pair, daemon=True) for pair in streams]
        for thread in self._threads:
            thread.start()

    @staticmethod
    def _read(stream: Any, into: list[dict[str, Any]]) -> None:
        for line in stream:
            into += objects(line)

    def texts(self) -> list[str]:
        return [line["text"] for line in self.out if line["type"] == "message"]

    def wait(self) -> int:
        code = self.child.wait()
        for thread in self._threads:
            thread.join()
        return code

    def stop(self) -> int:
        self.child.terminate()
        return self.wait()


class Link:
    """An HTTP proxy on loopback that stands for a worker's link. It brings `rate` bytes a second, and goes dead
    once it has brought `allowance` bytes. Give `env` to the commands that are to use it."""

    def __init__(
        self, rate: float = float("inf"), allowance: float = float("inf"), up_rate: float = float("inf")
    ) -> None:
        self.rate, self.up_rate, self.allowance, self.brought = rate, up_rate, allowance, 0
        self._server = socket.create_server(("127.0.0.1", 0))
        self.env = {"HTTPS_PROXY": f"http://127.0.0.1:{self._server.getsockname()[1]}", "NO_PROXY": "", "no_proxy": ""}
        self.env["https_proxy"] = self.env["HTTPS_PROXY"]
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
                byte = near.recv(1)
                if not byte:
                    return near.close()
                head += byte
            host, _, port = head.split()[1].decode().rpartition(":")
            need(host.startswith("127."), f"the worker dialled {host}")
            far = socket.create_connection((host, int(port)))
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._ends += near, far
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except OSError:
            return near.close()
        threading.Thread(target=self._copy, args=(near, far, False), daemon=True).start()
        self._copy(far, near, True)

    def _copy(self, source: socket.socket, sink: socket.socket, is_down: bool) -> None:
        try:
            while data := source.recv(4096):
                if self.brought >= self.allowance:
                    continue
                self.brought += len(data) * is_down
                time.sleep(len(data) / (self.rate if is_down else self.up_rate))
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
