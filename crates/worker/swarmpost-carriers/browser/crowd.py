"""Makes a read guard of the test's own network crowded: it lags, and others wait in its line."""

import os
import signal
import socket
import threading
import time

from setting import port
from local_network import Node

WORD, ASK = b"\xc2\xff", b"\x01"
# A WebRTC connection's first packet of DTLS, cut short. The guard hangs up at its turn.
HANDSHAKE = b"\x00\x01\x16"


class Crowd:
    def __init__(self, guard: Node) -> None:
        self.guard, self.address = guard, ("127.0.0.1", port(guard))
        self.connections: list[socket.socket] = []
        self.is_over = threading.Event()
        self.lagging = threading.Thread(target=self._lag)
        self.lagging.start()

    def _lag(self) -> None:
        while not self.is_over.wait(0.04):
            self.guard.process.send_signal(signal.SIGSTOP)
            time.sleep(0.25)
            self.guard.process.send_signal(signal.SIGCONT)

    def take_places(self, count: int) -> None:
        """As workers do by QUIC. They ask a few at a time, so that the guard sees its lag before it has let many in."""
        with socket.socket(type=socket.SOCK_DGRAM) as door:
            door.settimeout(30)
            door.connect(self.address)
            for few in [10, 5, *[100] * (count // 100)]:
                for _ in range(few):
                    door.send(WORD + os.urandom(16) + ASK + bytes(17))
                while few:
                    if (word := door.recv(64))[18] == 0:
                        door.send(word[:18] + ASK + word[19:] + b"\0")
                        few -= 1

    def begin_handshakes(self, count: int) -> None:
        for _ in range(count):
            self.connections.append(socket.create_connection(self.address))
            self.connections[-1].send(HANDSHAKE)

    def has_handshakes_waiting(self) -> bool:
        try:
            self.connections[-1].recv(1, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return True
        return False

    def __enter__(self) -> "Crowd":
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        self.lagging.join()
        for connection in self.connections:
            connection.close()
