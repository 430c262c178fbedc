"""A follower behind a SOCKS proxy with a password, at the far end of a long link."""

import queue
import socket
import subprocess
import time
from contextlib import suppress

from local_network import ROOT, Worker, need, spawn, up, within
from owner import crash
from slow_link import SlowLink, UnderWay


class FarSocks(SlowLink):
    def _serve(self, near: socket.socket) -> None:
        time.sleep(2 * self.delay)  # TCP's handshake with the proxy.
        far, proxy = socket.socketpair()
        for source, sink in (near, far), (far, near):
            under_way: UnderWay = queue.Queue()
            self._start(self._read, source, under_way)
            self._start(self._write, sink, under_way)

        def take(count: int) -> bytes:
            return proxy.recv(count, socket.MSG_WAITALL)

        with suppress(OSError, IndexError):
            take(take(2)[1])
            proxy.sendall(b"\5\2")
            take(take(2)[1])
            take(take(1)[0])
            proxy.sendall(b"\1\0")
            host = socket.inet_ntoa(take(4)) if take(4)[3] == 1 else take(take(1)[0]).decode()
            if host.startswith("127."):
                relay = socket.create_connection((host, int.from_bytes(take(2))))
                proxy.sendall(b"\5\0\0\1" + bytes(6))
                self._start(self._copy, relay, proxy)
                self._copy(proxy, relay)

    @staticmethod
    def _copy(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def follow(round_trip: float, seconds: float) -> tuple[bool, str]:
    """Whether its mail came in time, and the same in words."""
    up()
    reader, sender, link = Worker(), Worker(), FarSocks(round_trip / 2)
    env = {name: value.replace("http://", "socks5://ann:secret@") for name, value in link.env.items()}
    reader("sync").must()
    time.sleep(7)
    crash(reader.home)
    need(sender.send(reader.address, "first"), "not saved")
    shown, began = ROOT / "shown", time.monotonic()
    spawn("--home", reader.home, "fetch", "--follow", env=env, stdout=shown.open("w"), stderr=subprocess.STDOUT)
    came = bool(within(seconds, lambda: "first" in shown.read_text()))
    return came, f"it {'came' if came else 'had not come'} after {time.monotonic() - began:.0f} s"
