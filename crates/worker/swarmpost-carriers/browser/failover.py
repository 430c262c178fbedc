"""Times a follower whose guard falls silent just after a text has come, together with one other. Usage: failover.py [TRIES]."""

import sys
import time

from setting import Device, Wire, port, public_network
from own_wire import is_udp
from local_network import Worker, each, need, verdict

GUARDS = [port(guard) for guard in public_network()["read"]]


def guard_port(is_down: int, packet: bytes) -> int:
    start = 4 * (packet[0] & 15) + (0 if is_down else 2)
    return int.from_bytes(packet[start : start + 2], "big")


def wait(case: tuple[str, bool, int]) -> float:
    """Seconds from the silence to the next text."""
    (browser, is_tcp, number), wire, native = case, Wire(round_trip=0.05), Worker()
    heard, dead = dict.fromkeys(GUARDS, 0), set[int]()

    def drops(is_down: int, packet: bytes) -> bool:
        guard = guard_port(is_down, packet)
        if is_down and guard in heard:
            heard[guard] += len(packet)
        return guard in dead or (is_tcp and is_udp(packet))

    wire.drops = drops
    with Device(wire, browser) as device:
        device("online", True)
        need(device("synced", 60) is not None, "no first sync")
        time.sleep(10)
        heard.update(dict.fromkeys(GUARDS, 0))
        need(native.send(device.address, "before") and device("has", 1, 20) is not None, "no first text")
        own, *others = sorted(GUARDS, key=lambda guard: -heard[guard])
        dead.update([own, others[number % 2]] if len(others) > 1 else [own])
        began = time.monotonic()
        need(native.send(device.address, "after") and device("has", 2, 60) is not None, "no second text")
        return time.monotonic() - began


TRIES = int(sys.argv[1]) if sys.argv[1:] else 4
for kind in "chromium", "firefox":
    for tcp in False, True:
        waits = each(wait, [(kind, tcp, number) for number in range(TRIES)], 4)
        print(kind, "without UDP" if tcp else "with UDP", [round(one, 1) for one in waits], flush=True)
verdict(True, f"seconds, with {len(GUARDS)} read guards")
