"""A worker with an old map gets their mail over a link that keeps being cut.

Promises: L6, L9, L4. While they were away their swarm moved and 220 relays joined, so the update is 19 kB; the full fleet has a
map of 114 kB. The link brings 2 kB a second and is cut every 10 s. Control: no relays joined. It runs 240 idle nodes.
"""

import os
import time

from days import Link, Listener, World
from local_network import CONTROL, NET, ROOT, Node, Worker, each, need, run, verdict, within

world, sender = World(), Worker()
away = each(lambda _: Worker(), range(3))
each(lambda worker: worker("sync").must(), away)
world.join("storage", 5)
world.retire(world.members)


def relay(number: int) -> Node:
    folder, address = ROOT / f"relay{number}", f"{world.nodes[0].card['address'].rpartition(':')[0]}:{12000 + number}"
    run(
        "node",
        "init",
        "--dir",
        folder,
        "--role",
        "relay",
        "--address",
        address,
        "--host",
        folder.name,
        "--network",
        NET / "network.toml",
    ).must()
    return Node(folder)


if not CONTROL:
    relays = each(relay, range(220), 4)
    run("network", "admit", *(node.folder for node in relays), "--shared-address").must()
    for node in relays:
        node.start()
    run("network", "status", "--wait", "60s").must()
need(all(sender.send(worker.address, "hello") for worker in away), "a send was not saved")


def follow(worker: Worker) -> tuple[bool, int]:
    link = Link(rate=2000, delay=0.05)
    follower, deadline = Listener(worker, "fetch", "--follow", env=link.env), time.monotonic() + 90
    while not within(10, follower.texts) and time.monotonic() < deadline:
        link.cut()
    return bool(follower.texts()), link.down


got, brought = zip(*each(follow, away), strict=False)
verdict(
    all(got),
    f"{sum(got)} of 3 followers had their mail in 90 s; their links brought up to {max(brought) // 1000} kB (load {os.getloadavg()[0]:.0f})",
)
