"""A follower on a quick link has mail within 5 s of its guard hanging, though the link was congested when it connected.

Promises: B2, L1, L12. The link has a round trip of 4 s for the first moments, and of 60 ms from then on. A minute later,
with mail flowing at once, the read guard gets SIGSTOP. Control: the link is quick from the start.
"""

from own_wire import DOWN, Wire, relay_port

import os
import signal
import time

from link_tools import Follower, load, network
from local_network import CONTROL, Worker, need, verdict

QUICK, CONGESTED = 0.06, float(os.environ.get("CONGESTED", 4))
LIMIT = 5 + 10 * QUICK

guards = {node.port: node for node in network()["read"]}
reader, friend = Worker(), Worker()
wire, heard = Wire(QUICK if CONTROL else CONGESTED, 120e3, 200e3), []


def watch(way: int, packet: bytes) -> bool:
    if way == DOWN and len(packet) > 170 and relay_port(way, packet) in guards:
        heard.append(relay_port(way, packet))
    return False


def delay(text: str) -> float:
    need(friend.send(reader.address, text), "a send was not saved")
    saved = time.monotonic()
    follower.wait([text], 60)
    return max(0, follower.at.get(text, time.monotonic()) - saved)


wire.drops = watch
with wire.inside():
    follower = Follower(reader)
need(delay("first") < 60, "the follower never worked")
wire.round_trip = QUICK
time.sleep(60)
calm = delay("calm")
need(calm < 1, "the link is not quick")
time.sleep(0.3)
guards[heard[-1]].process.send_signal(signal.SIGSTOP)
took = delay("after")
verdict(
    took <= LIMIT,
    f"mail took {calm:.1f} s before the guard hung and {took:.1f} s after, on a round trip of 60 ms ({load()})",
)
