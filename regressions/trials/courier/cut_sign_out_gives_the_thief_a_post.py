"""A post that a worker writes after signing a stolen phone out is not read on that phone.

Promise: V6 and PO4 (new posts wait until the group has shut the device out). The link is lost for good after the swarm has
taken the sign-out, and before its answer arrives. The worker then posts by courier. Control: the answer arrives first.
"""

import socket

from camp import queue, trip
from local_network import CONTROL, Worker, group, need, spawn, up, verdict
from office import copy_of
from slow_link import SlowLink

SECRET, REFUSED = "We hide at the mill", 3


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


up()
admin, worker, driver = Worker(), Worker(), Worker()
group("team", admin, [worker])
worker("sync").must()
thief, witness = copy_of(worker), copy_of(worker)

link = FadingLink(delay=0 if CONTROL else 2)
command = spawn("--home", worker.home, "sign-out", "--timeout", 10, env=link.env)
while witness("fetch").code != REFUSED:
    need(command.poll() in (None, 0), "the sign-out never reached the swarm")
link.is_lost = not CONTROL
need((command.wait() == 0) == CONTROL, "the link was lost at the wrong time")

queue(worker, "send", "team", SECRET)
for _ in range(3):
    trip(driver, worker, "--size", 2)
fetched = thief("fetch")
need(fetched.code == REFUSED, "the phone is not signed out")
texts = [line["text"] for line in fetched.lines("message")]
verdict(SECRET not in texts, f"the signed-out phone has read {texts}")
