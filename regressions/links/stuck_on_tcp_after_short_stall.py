"""Mail resumes after full packets were lost for a few seconds, on a path that silently drops packets of over 1,492 bytes
(PPPoE without ICMP). QUIC's packets fit that path, and TCP's do not. Promises: L3, L7, B2.
Control: there is no such fade. Several devices are tried, since a dial has to end just as the fade does."""

from own_wire import Wire, is_udp

import os
import time

from link_tools import Follower, load
from local_network import CONTROL, ROOT, Worker, each, need, up, verdict, within

MTU, PATIENCE = int(os.environ.get("MTU", 1492)), int(os.environ.get("PATIENCE", 120))
FADES = 3.5, 4, 4.5, 5, 5.5, 6

up()
(ROOT / "file").write_bytes(os.urandom(100_000))


def is_stuck(case: tuple[float, Wire]) -> bool:
    (fade, wire), worker, friend = case, Worker(), Worker()
    ends_at, tcp_bytes = 0.0, 0

    def drops(_: int, packet: bytes) -> bool:
        nonlocal tcp_bytes
        tcp_bytes += 0 if is_udp(packet) else len(packet)
        return len(packet) > (1000 if time.monotonic() < ends_at else MTU)

    wire.drops = drops
    with wire.inside():
        follower = Follower(worker)
    need(friend.send(worker.address, "first", 60) and follower.wait(["first"], 30), "the follower never worked")
    worker("send", friend.address, "--file", ROOT / "file", "--wait").must()
    ends_at, before = time.monotonic() + fade * (not CONTROL), sum(wire.bytes)
    worker("send", friend.address, "--file", ROOT / "file", "--timeout", 0).must()
    friend("send", worker.address, "down", "--file", ROOT / "file", "--wait").must()
    is_sent = within(PATIENCE, lambda: not worker("outbox").must().out)
    is_read = follower.wait(["down"], max(1, ends_at + PATIENCE - time.monotonic()))
    print(
        f"fade of {fade} s: {time.monotonic() - ends_at:.0f} s later sent={is_sent}, read={is_read}; "
        f"{(sum(wire.bytes) - before) // 1000} kB, {tcp_bytes // 1000} by TCP"
    )
    return not (is_sent and is_read)


stuck = sum(each(is_stuck, [(fade, Wire(0.1, 200e3, 200e3)) for fade in FADES]))
verdict(not stuck, f"{stuck} of {len(FADES)} devices still had mail stuck {PATIENCE} s after the fade ({load()})")
