"""Plain `send` and `fetch` get mail out at last, though a follower was suspended while it had a text in flight.
Each asks for the lock anew and waits 10 s for an answer, but tries for only 4. Promises: W3, W8.
Control: the follower is suspended with nothing in flight."""

import signal
import time

from device_kit import Link, Listener, noise
from local_network import CONTROL, Worker, need, up, verdict, within

up()
worker, friend, link = Worker(), Worker(), Link()
follower = Listener(worker, "fetch", "--follow", env=link.env)
need(friend.send(worker.address, "hello", 60) and within(30, follower.texts), "the follower never worked")
need(worker.send(friend.address, "first", 60), "the first send was not saved")
if not CONTROL:
    link.up_rate = 300
    worker("send", friend.address, noise(3000), "--timeout", 0).must()
time.sleep(1)
follower.child.send_signal(signal.SIGSTOP)
began = time.monotonic()
for number in range(5):
    worker("send", friend.address, f"urgent {number}", "--urgent").must()
    worker("fetch").must()
took, got = time.monotonic() - began, "urgent 0" in friend.fetch()
need(worker("sync").code == 0, "not even `sync` sends")
verdict(
    got,
    f"after five sends and five fetches in {took:.0f} s, the friend {'has' if got else 'lacks'} the first urgent text",
)
