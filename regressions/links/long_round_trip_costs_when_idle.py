"""An idle follower on a link with a round trip of a second costs under 40 kB an hour. Promise: docs/performance.md, "An idle hour".
The figure is that of 200 s, which hold eight keep-alives. Control: the round trip is 0.6 s."""

from own_wire import Wire

import time

from link_tools import Follower
from local_network import CONTROL, Worker, need, up, verdict

SECONDS = 200
up()
worker, friend, wire = Worker(), Worker(), Wire(0.6 if CONTROL else 1.0, 20e3, 40e3)
with wire.inside():
    follower = Follower(worker)
need(friend.send(worker.address, "first", 60) and follower.wait(["first"], 30), "the follower never worked")
time.sleep(40)
before = sum(wire.bytes)
time.sleep(SECONDS)
hourly = (sum(wire.bytes) - before) * 3600 // SECONDS
need(hourly < 100_000, "the link was dialled again")
verdict(hourly < 40_000, f"{hourly // 1000} kB an hour")
