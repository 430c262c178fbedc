"""Bytes on workers' links: in the first minute of an outage (L2), and for a file whose link is cut again and again (L6).

SWARMPOST=... python3 link_bytes.py FOLDER --storage 5 --expect-nodes 5    # 0 holds, 1 broken
"""

import os
import random
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

import load
from cluster import both_ways, delaying, dropping, now, one_way
from load import ROOT, Device, Person, cluster, options


def used(device):
    """Without the 14 bytes of Ethernet, which a radio does not carry."""
    line = next(
        line for line in Path("/proc/net/dev").read_text().splitlines() if line.split()[0] == f"{device.machine.wire}:"
    )
    figures = list(map(int, line.split()[1:]))
    return figures[0] + figures[8] - 14 * (figures[1] + figures[9])


def main():
    cluster.found(options.directory, options.relays, options.storage, "--expect-nodes", options.expect_nodes)
    names, broken = ["follows", "owes", "far", "tcp"], False
    devices = [Device(Person(name), "a", "follower", 400_000) for name in names]
    relays = cluster.of("relay")
    machines, own = [node.machine for node in relays], [device.machine for device in devices]
    for number in range(4):
        devices[0]("group", "create", f"g{number}", *(device.person.address for device in devices[1:]), "--wait")
    for device in devices[1:]:
        device("contact", "add", "first", devices[0].person.address), device("sync")
    devices[3]("tcp-only", "on")
    far = delaying([devices[2].machine], 700)
    far.__enter__()

    sender, reader, size = devices[1], devices[0], 3_000_000
    (ROOT / "files" / "large").write_bytes(b"DATA" + random.randbytes(size))
    sender(
        "send", reader.person.address, "large", "--file", ROOT / "files" / "large", "--keep-location", "--timeout", 0
    )
    for device, verb in (sender, "sync"), (reader, "fetch"):
        before, cuts, done = used(device), 0, []
        (working := threading.Thread(target=lambda: done.append(device(verb, "--timeout", 60)))).start()
        while working.join(2) or working.is_alive():
            with dropping(both_ways([device.machine], machines)):
                cuts += 1
                time.sleep(random.choice([1, 3, 6]))
        ratio = (used(device) - before) / size
        broken |= ratio > 1.6 or done[0]["code"] != 0
        print(f"L6 {verb}: exit {done[0]['code']}, {cuts} cuts, {ratio:.2f} times the file", flush=True)

    followers = [
        threading.Thread(target=lambda one=one: one("fetch", "--follow", end=(1e6, SIGTERM))) for one in devices
    ]
    [thread.start() for thread in followers]

    def duty(word):
        return [node for node in relays if word in node.duty]

    outages = {
        "deaf": (one_way(machines, own), [], []),
        "relays killed": ([], relays, []),
        "middles paused": ([], [], duty("middle")),
        "swarm killed": ([], cluster.of("storage"), []),
        "swarm paused": ([], [], cluster.of("storage")),
    }
    for name, (drops, killed, paused) in outages.items():
        time.sleep(12)
        with dropping(drops):
            [node.stop() for node in killed], [node.signal(SIGSTOP) for node in paused]
            before, began = [used(device) for device in devices], now()
            for device in devices[1:]:
                [device("send", "first", f"{name} {n}", "--timeout", 0) for n in range(5)]
            time.sleep(began + 60 - now())
            spent = {name: used(device) - was for name, device, was in zip(names, devices, before, strict=False)}
        [node.start() for node in killed], [node.signal(SIGCONT) for node in paused]
        broken |= max(spent.values()) > 300_000
        print(f"L2 {name}: {spent}", flush=True)
    os._exit(int(broken))


load.run(main)
