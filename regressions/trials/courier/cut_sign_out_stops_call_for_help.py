"""A worker whose link ends in the middle of `sign-out` can still call for help by courier.

Promise: CO12 and CO13 (signing out waits for a link; roll-call answers take one trip).
The link is lost for good just after the command has read the lock. Control: it is lost just before the command.
"""

import socket
import time

from camp import trip
from local_network import CONTROL, Worker, group, need, spawn, up, verdict
from slow_link import SlowLink

TRIPS = 4


class FadingLink(SlowLink):
    """Once it is lost, what was on its way never arrives."""

    is_lost = False

    def _serve(self, near: socket.socket) -> None:
        near.close() if self.is_lost else super()._serve(near)

    def _write(self, sink, under_way) -> None:
        link = self

        class Sink:
            def sendall(self, data: bytes) -> None:
                if link.is_lost:
                    raise OSError
                sink.sendall(data)

            def __getattr__(self, name: str) -> object:
                return getattr(sink, name)

        super()._write(Sink(), under_way)


def has_own_key_waiting() -> bool:
    return any(line.get("kind") == "staff" for line in worker("outbox").lines("owed"))


up()
caller, worker = Worker(), Worker()
group("team", caller, [worker])
caller("roll-call", "start", "team", "Report", "--wait").must()
worker.fetch()
worker("sync").must()

link = FadingLink(delay=2)
link.is_lost = CONTROL
command = spawn("--home", worker.home, "sign-out", "--timeout", 10, env=link.env)
while command.poll() is None and not has_own_key_waiting():
    time.sleep(0.05)
link.is_lost = True
need(command.wait() != 0, "the sign-out was done before the link was lost")

worker("roll-call", "need-help", "--note", "Two hurt", "--timeout", 0).must()


def is_heard() -> bool:
    caller.fetch()
    return any(line["state"] == "needs_help" for line in caller("roll-call", "board").lines("board_entry"))


trips = 0
while trips < TRIPS and not is_heard():
    opened = trip(caller, worker).lines("opened")[0]
    trips += 1
verdict(
    is_heard(),
    f"after {trips} trips the call for help has {'' if is_heard() else 'not '}come; `open` names as unsaved: {opened['unconfirmed_since']}",
)
