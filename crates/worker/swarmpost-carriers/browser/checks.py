"""Real browsers against real nodes. Arguments choose checks by a part of their names."""

import random
import subprocess
import sys
import time
import traceback
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from crowd import Crowd
from setting import PUBLIC, Device, Wire, block_udp, nft, port, public_network
from local_network import ROOT, Worker, each, verdict

FILE_BYTES = 700_000


def mail_goes_both_ways(browser: str, is_tcp: bool) -> None:
    wire, native = Wire(round_trip=0.05, loss=0.01), Worker()
    path = ROOT / f"{browser}-{is_tcp}.bin"
    path.write_bytes(random.Random(1).randbytes(FILE_BYTES))
    with Device(block_udp(wire) if is_tcp else wire, browser) as device:
        native("send", device.address, "down", "--file", path, "--wait").must()
        device("send", native.address, "up")
        device("send", native.address, "up.bin", FILE_BYTES)
        device("online", True)
        assert device("synced", 120) is not None, device("state")
        assert device("delivered") == ["down"]
        assert device("state")["isTcp"] == is_tcp
        assert device("state")["bytes"] > FILE_BYTES
        assert native.fetch(30) == ["up", ""], native.shown


def clock_is_wrong(days: int, is_tcp: bool) -> None:
    shim, source = ROOT / f"clock{days}.so", Path(__file__).with_name("wrong_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", f"-DSHIFT={days * 86400}", "-o", shim, source], check=True)
    with Device(Wire(), under=("env", f"LD_PRELOAD={shim}")) as device:
        assert abs(device("date") / 1000 - time.time() - days * 86400) < 3600
        device("send", device.address, "note")
        device("online", True)
        assert device("has", 1, 60) is not None, device("state")
        assert device("state")["isTcp"] == is_tcp


def another_key_is_refused(browser: str) -> None:
    wire = Wire()
    other = NODES["middle"][0]
    rule = f"ip saddr {wire.address} ip daddr {PUBLIC} meta l4proto {{ tcp, udp }} dnat to {other.card['address']}"
    nft(f"table ip other{wire.number} {{ chain in {{ type nat hook prerouting priority -101; {rule}; }}; }}")
    answered: set[int] = set()

    def watch(is_down: int, packet: bytes) -> bool:
        answered.update(packet[9:10] if is_down and len(packet) > 200 else b"")
        return False

    wire.drops = watch
    with Device(wire, browser) as device:
        device("online", True)
        assert device("synced", 15) is None
        # The relay made its handshake by both ways, and would have said `WrongDuty` on a link that came up.
        assert answered >= {6, 17} and device("state")["bytes"] < 100, (answered, device("state"))
        nft(f"delete table ip other{wire.number}")
        assert device("synced", 90) is not None, device("state")


def follower_keeps_its_link(is_tcp: bool) -> None:
    wire, native = Wire(), Worker()
    with Device(block_udp(wire) if is_tcp else wire) as device:
        device("online", True)
        assert device("synced", 60) is not None
        time.sleep(15)
        dials, before = device("state")["dials"], sum(wire.bytes)
        time.sleep(45)
        print(f"an idle minute, TCP {is_tcp}: {(sum(wire.bytes) - before) * 60 // 45} bytes")
        assert device("state")["dials"] == dials
        assert native.send(device.address, "still there")
        assert device("has", 1, 5) is not None


def knocks_are_answered(browser: str) -> None:
    with Device(Wire(), browser) as device:
        for way in "knock", "ring":
            assert device("knock", way, PUBLIC, port(NODES["read"][0])) == "heard", way
            assert device("knock", way, PUBLIC, port(NODES["storage"][0])) != "heard", way


def thin_link_after_a_fast_one(is_tcp: bool) -> None:
    """The engine expects quick answers, and knocks and dials for all that it is worth."""
    wire = Wire(round_trip=0.01)
    with Device(block_udp(wire) if is_tcp else wire) as device:
        device("online", True)
        assert device("synced", 60) is not None
        device("online", False)
        assert Worker().send(device.address, "meanwhile")
        wire.round_trip, wire.rates, wire.queue, wire.bytes = 0.8, [5000, 10_000], 2, [0, 0]
        device("online", True)
        assert device("has", 1, 60) is not None
        assert wire.bytes[0] < 100_000, wire.bytes


def guards_are_killed() -> None:
    """Each guard dies in turn while two browsers write to each other over lossy links."""
    wires = Wire(round_trip=0.2, loss=0.05), block_udp(Wire(round_trip=0.2, loss=0.02))
    with Device(wires[0]) as one, Device(wires[1]) as other:
        texts: list[str] = []
        each(lambda device: device("online", True), [one, other])
        for guard in NODES["read"] + NODES["send"] + NODES["storage"][:1]:
            guard.stop()
            for _ in range(12):
                texts.append(f"{len(texts)}")
                one("send", other.address, texts[-1])
                other("send", one.address, texts[-1])
                time.sleep(0.5)
            guard.start()
        for device in one, other:
            assert device("has", len(texts), 90) is not None, (len(device("delivered")), device("state"))
            assert device("synced", 60) is not None
            assert sorted(device("delivered"), key=int) == texts


def guards_are_crowded() -> None:
    """Waking browsers are told to wait in line. Followers that lose their guard then pass a crowd's handshakes."""
    native, (first, *others) = Worker(), NODES["read"]
    with ExitStack() as stack:
        wires = [(Wire(round_trip=0.05), browser, is_tcp) for browser in BROWSERS for is_tcp in (False, True)]
        devices = [stack.enter_context(Device(block_udp(wire) if tcp else wire, kind)) for wire, kind, tcp in wires]
        assert all(native.send(device.address, "waited") for device in devices)
        for guard in others:
            guard.stop()
        with Crowd(first) as crowd:
            crowd.take_places(700)
            each(lambda device: device("online", True), devices)
            told = each(lambda device: device("inLine", 20), devices)
            assert None not in told, told
            assert each(lambda device: device("delivered"), devices) == [[]] * len(devices)
        assert None not in each(lambda device: device("has", 1, 60), devices)
        others[0].start()
        assert all(native.send(device.address, "pushed") for device in devices)
        assert None not in each(lambda device: device("has", 2, 60), devices)
        with Crowd(others[0]) as crowd:
            crowd.take_places(0)
            crowd.begin_handshakes(900)
            first.stop()
            assert all(each(lambda device: native.send(device.address, "after the loss"), devices))
            waits = each(lambda device: device("has", 3, 20), devices)
            print(f"followers in a crowd waited {waits} ms")
            assert None not in waits and crowd.has_handshakes_waiting()
    for guard in first, *others[1:]:
        guard.start()


def failure(check: partial[None]) -> str | None:
    name = " ".join([check.func.__name__, *map(str, check.args)])
    if sys.argv[1:] and not any(word in name for word in sys.argv[1:]):
        return None
    try:
        check()
    except Exception:
        traceback.print_exc()
        return name
    print(f"ok {name}", flush=True)
    return None


NODES = public_network()
BROWSERS = "chromium", "firefox"
CHECKS = [
    *(partial(follower_keeps_its_link, is_tcp) for is_tcp in (False, True)),
    *(partial(mail_goes_both_ways, browser, is_tcp) for browser in BROWSERS for is_tcp in (False, True)),
    *(partial(another_key_is_refused, browser) for browser in BROWSERS),
    *(partial(knocks_are_answered, browser) for browser in BROWSERS),
    *(partial(thin_link_after_a_fast_one, is_tcp) for is_tcp in (False, True)),
    *(partial(clock_is_wrong, days, abs(days) > 7) for days in (-5, 5, -3000, 40)),
]
ALONE = [partial(guards_are_killed), partial(guards_are_crowded)]
failed = [name for name in [*each(failure, CHECKS, 4), *map(failure, ALONE)] if name]
verdict(not failed, f"failed: {failed}")
