"""On round trips of 3 and 4 s, a firewall answers a QUIC handshake and then drops that flow.
`send --wait` must get out by TCP, which works (L7, L14). N2841.

Control: all UDP is dropped.
"""

from own_wire import UP, Wire, is_udp

import time

from link_tools import network
from local_network import CONTROL, Worker, each, need, verdict

network()
reader = Worker()


def attempt(round_trip: float) -> tuple[float, int, int]:
    sender, wire = Worker(), Wire(round_trip, 60e3, 120e3)
    need(sender.send(reader.address, "hello"), "a send was not saved")
    greeted, blocked = set[bytes](), set[bytes]()

    def is_blocked(way: int, packet: bytes) -> bool:
        if not is_udp(packet):
            return False
        flow, is_initial = packet[20:22] if way == UP else packet[22:24], packet[28] & 0xB0 == 0x80
        if way == UP and is_initial:
            greeted.add(flow)
        elif way == UP and flow in greeted:
            blocked.add(flow)
        return CONTROL or flow in blocked

    wire.drops, began = is_blocked, time.monotonic()
    with wire.inside():
        code = sender("send", reader.address, "text", "--wait", "--timeout", 45).code
    return round_trip, code, round(time.monotonic() - began)


results = each(attempt, [3, 4])
verdict(not any(code for _, code, _ in results), f"round trip, exit code and seconds: {results}")
