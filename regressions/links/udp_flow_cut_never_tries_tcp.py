"""Where a firewall lets a QUIC handshake through and then drops that flow, a worker uses TCP, which works.

Promise: L7. Each UDP flow is dropped for good from the first packet that the worker sends after its handshake.
TCP is left alone. Control: all UDP is dropped.
"""

from own_wire import UP, Wire, is_udp

import time

from link_tools import load, network
from local_network import CONTROL, Worker, each, need, verdict

network()
sender, reader, wire = Worker(), Worker(), Wire(0.1, 60e3, 120e3)
need(sender.send(reader.address, "waiting"), "a send was not saved")
need(reader.send(sender.address, "hello"), "a send was not saved")
greeted, blocked, tcp_bytes = set(), set(), [0]


def is_blocked(way: int, packet: bytes) -> bool:
    if not is_udp(packet):
        tcp_bytes[0] += len(packet)
        return False
    flow, is_initial = packet[20:22] if way == UP else packet[22:24], packet[28] & 0xB0 == 0x80
    if way == UP and is_initial:
        greeted.add(flow)
    elif way == UP and flow in greeted:
        blocked.add(flow)
    return CONTROL or flow in blocked


def attempt(words: tuple) -> int:
    with wire.inside():
        return words[0](*words[1:]).code


wire.drops, began = is_blocked, time.monotonic()
sent, fetched = each(attempt, [(sender, "send", reader.address, "text", "--wait"), (reader, "fetch", "--timeout", 60)])
verdict(
    sent == fetched == 0,
    f"`send --wait` exited {sent} and `fetch` {fetched}, in {time.monotonic() - began:.0f} s; "
    f"{tcp_bytes[0]} bytes went by TCP ({load()})",
)
