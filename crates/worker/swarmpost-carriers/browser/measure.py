"""Times a catch-up in Chromium and in the native client, on the same links. Usage: measure.py [TRIES [PROFILE...]]."""

import json
import random
import statistics
import subprocess
import sys
import time

from setting import Device, Wire, block_udp, public_network
from local_network import Worker, each, need, spawn, verdict

# The round trip, bytes a second up and down, the loss, and the texts that wait.
PROFILES = {"geo": (0.65, 32_000, 64_000, 0.01, 2500), "edge": (0.5, 7500, 15_000, 0.03, 1000)}


def fill(address: str, count: int) -> None:
    draw = random.Random(1)
    texts = (draw.randbytes(draw.choice([30, 60, 200])).hex() for _ in range(count))
    lines = "".join(json.dumps({"to": address, "text": text}) + "\n" for text in texts)
    Worker()("send", "--json-lines", "--wait", stdin=lines).must()


def catch_up(case: tuple[str, str, bool]) -> tuple[float, int]:
    """Seconds to all of the mail, and the bytes down. Each device has been online once before."""
    (profile, client, is_tcp), wire = case, Wire(round_trip=0.01)
    if is_tcp:
        block_udp(wire)
    wire_round_trip, up, down, loss, count = PROFILES[profile]

    def go_away(address: str) -> float:
        fill(address, count)
        wire.round_trip, wire.rates, wire.loss, wire.queue, wire.bytes = wire_round_trip, [up, down], loss, 2, [0, 0]
        return time.monotonic()

    if client == "browser":
        with Device(wire) as device:
            device("online", True)
            need(device("synced", 60) is not None, "no first sync")
            device("online", False)
            began = go_away(device.address)
            device("online", True)
            need(device("has", count, 300) is not None, f"{case} never caught up")
            need(device("state")["isTcp"] == is_tcp, f"{case} used the other carrier")
            return time.monotonic() - began, wire.bytes[1]
    worker = Worker()
    with wire.inside():
        worker("sync").must()
    time.sleep(5)
    began = go_away(worker.address)
    with wire.inside():
        fetch = spawn("--home", worker.home, "--json", "fetch", "--timeout", 100, stdout=subprocess.PIPE)
    assert fetch.stdout
    times = [time.monotonic() for line in fetch.stdout if json.loads(line)["type"] == "message"]
    need(len(times) == count, f"{case} fetched {len(times)}")
    return times[-1] - began, wire.bytes[1]


public_network()
TRIES = int(sys.argv[1]) if sys.argv[1:] else 5
for name in sys.argv[2:] or PROFILES:
    cases = [(name, client, is_tcp) for is_tcp in (False, True) for client in ("native", "browser")]
    results = each(catch_up, cases * TRIES, 4)
    for place, one in enumerate(cases):
        tries = results[place :: len(cases)]
        print(one, [round(statistics.median(column), 1) for column in zip(*tries, strict=True)], flush=True)
        print("   ", sorted(round(seconds, 1) for seconds, _ in tries))
verdict(True, "medians of: seconds, bytes down")
