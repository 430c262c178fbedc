"""A command with a working link sends, though a follower on that home has none (its proxy has gone).
Promise: W3, W5, W28. Control: the follower's proxy stays."""

import time

from device_kit import Link, Listener
from local_network import CONTROL, Worker, need, up, verdict, within

up()
worker, friend = Worker(), Worker()
proxy = Link()
follower = Listener(worker, "fetch", "--follow", env=proxy.env)
need(friend.send(worker.address, "hello") and within(10, follower.texts), "the follower never worked")
if not CONTROL:
    proxy.allowance = 0
    proxy.cut()
time.sleep(2)
need(worker("fetch", "--timeout", 10).code == 0, "the command has no link of its own")
sent = worker("send", friend.address, "help", "--urgent", "--wait")
sync = worker("sync")
doctor = worker("doctor")
print(sync.err, doctor.out, sep="")
verdict(
    sent.code == 0,
    f"`send --wait` exits {sent.code}, `sync` {sync.code} and `doctor` {doctor.code}; the friend has {friend.fetch()}",
)
