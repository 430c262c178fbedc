"""A leader whose disk stays stalled is replaced promptly, also when the other members' disks have just had a short stall.

Promise: C17 (and C14). All five disks hang for 3 s under traffic, as on shared storage. Four then recover, and one does not.
Control: only that one disk hangs.
"""

import os
import threading
import time

from disk_faults import restart_with_disk
from local_network import CONTROL, Worker, each, need, run, swarm, swarm_name, verdict

HICCUP, LIMIT, WATCH = 3, 10, 45
members = swarm()
disks = [restart_with_disk(member) for member in members]
stalled = members[0].listed()["node"]
pairs = each(lambda _: (Worker(), Worker()), range(30))


def led() -> list[int]:
    return [
        line["shard"]
        for line in run("swarm", "show", swarm_name(), "--json").lines("shard")
        if line["leader"] == stalled
    ]


def keep_sending(pair: tuple[Worker, Worker]) -> None:
    while not done.is_set():
        began = time.monotonic()
        saved = pair[0].send(pair[1].address, "hello", timeout=WATCH)
        sends.append((began, time.monotonic(), saved))
        done.wait(0.5)


time.sleep(3)
need(led(), "the node leads no shard")
sends, done = [], threading.Event()
senders = [threading.Thread(target=keep_sending, args=(pair,)) for pair in pairs]
for sender in senders:
    sender.start()
time.sleep(2)
for disk in disks[:1] if CONTROL else disks:
    disk.syncs_hang = 1
time.sleep(HICCUP)
for disk in disks[1:]:
    disk.syncs_hang = 0
recovered = time.monotonic()
time.sleep(LIMIT)
done.set()
for sender in senders:
    sender.join()
need(disks[0].syncs_hung, "no fsync hung")
longest = max(ended - max(began, recovered) for began, ended, _ in sends)
unsaved = sum(not saved for *_, saved in sends)
verdict(
    longest < LIMIT,
    f"with four sound members a send waited {longest:.1f} s; {unsaved} of {len(sends)} gave up (load {os.getloadavg()[0]:.0f})",
)
