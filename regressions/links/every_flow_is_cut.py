"""K45: a firewall drops every flow, UDP and TCP, after 20 kB. One `sync` still moves a file of 150 kB each way.

`doctor` then names the cause. Control: nothing is dropped.
"""

from own_wire import UP, Wire

from collections import Counter

from local_network import CONTROL, up, verdict
from returning import returning, sync, unsent

up()
worker, wire, carried = returning(150_000, 150_000), Wire(0.1, 125e3, 250e3), Counter()


def is_blocked(way: int, packet: bytes) -> bool:
    ports = packet[20:22], packet[22:24]
    flow = packet[9], ports if way == UP else ports[::-1]
    carried[flow] += len(packet)
    return not CONTROL and carried[flow] > 20_000


wire.drops = is_blocked
code, seconds = sync(worker, wire)
cost = sum(wire.bytes) // 1000
with wire.inside():
    is_named = "cuts each TCP connection" in worker("doctor").out
verdict(
    code == 0 and not unsent(worker) and is_named != CONTROL,
    f"`sync` exited {code} after {seconds:.0f} s and {cost} kB; {unsent(worker)} unsent; named: {is_named}",
)
