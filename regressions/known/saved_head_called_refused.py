"""A message that its swarm acknowledged is never called `refused`, and `cancel` warns of it. Promises: C13, W9, A1, B4.

Two texts leave in one batch, over a link with a round trip of 0.6 s. The mailbox has room for the first alone.
The swarm loses its quorum just after it has answered.
Control: the mailbox has room for both."""

import queue
import signal
import socket
import subprocess
import threading
import time

from local_network import CONTROL, Worker, need, verdict, within
from rig import OFFLINE, Link, at, found, noise, run, say, settle, spawn


class FarLink(Link):
    """Each way takes 0.3 s."""

    def _copy(self, source, sink, is_down):
        waiting = queue.Queue()

        def deliver():
            try:
                while (piece := waiting.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(65536):
                waiting.put((time.monotonic() + 0.3, data))
        except OSError:
            pass
        waiting.put((0, b""))


def trial():
    sender, reader, other = Worker(), Worker(), Worker()
    # Somebody else leaves the mailbox nearly full.
    for _ in range(40):
        if not other.send(reader.address, noise(6_000), 2):
            break
    need(sender.send(other.address, "hello"), "a send was not saved")
    reader.fetch()
    for text in "meet at the bridge", noise(7_500):
        run("--home", sender.home, "send", reader.address, text, "--timeout", 0, env=OFFLINE).must()
    row = sender("outbox").lines("message")[0]["row"]

    follower = spawn("--home", reader.home, "fetch", "--follow", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(2)
    syncing = spawn("--home", sender.home, "sync", "--timeout", 8, env=FarLink().env, stdout=subprocess.DEVNULL)
    need(any("meet at the bridge" in line for line in follower.stdout), "the reader never got the first text")
    time.sleep(0.1)
    for member in members[:3]:
        member.tell(signal.SIGKILL)
    need(within(60, lambda: syncing.poll() is not None), "sync never ended")
    state = next((line["state"] for line in sender("outbox").lines("message") if line["row"] == row), "saved")
    cancelled = at(sender, "cancel", row, env=OFFLINE)
    said = " ".join((cancelled.out + cancelled.err).split())
    say("sync exited", syncing.returncode)
    follower.kill()
    for member in members[:3]:
        member.stop()
        member.start()
    settle().must()
    return state, said


_, _, members = found(settings=("--mailbox-bytes", 1_000_000 if CONTROL else 100_000))
# If the guard has sent the spare by its own timer, the answer is taken as it should be.
for _ in range(4):
    state, said = trial()
    if state not in ("saved", "unknown"):
        break
verdict(
    state in ("saved", "unknown"), f"the reader has read it; its sender calls it {state}, and `cancel` says: {said}"
)
