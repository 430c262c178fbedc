"""A fetch that begins after a send is saved, and exits 0, has that message.

Promise: C28. One member's fsyncs take up to 1.3 s, while readers poll. Control: no disk is slow.
"""

import os
import threading
import time

from disk_faults import restart_with_disk
from local_network import CONTROL, Worker, each, need, swarm, verdict

WATCH = 25
disk = restart_with_disk(swarm()[0])
pairs = each(lambda _: (Worker(), Worker()), range(20))
time.sleep(3)
deadline = time.monotonic() + WATCH


def be_slow() -> None:
    while not CONTROL and time.monotonic() < deadline:
        disk.syncs_hang = 1
        time.sleep(1.3)
        disk.syncs_hang = 0
        time.sleep(0.15)


def misses(pair: tuple[Worker, Worker]) -> list[bool]:
    (sender, reader), outcomes = pair, []
    while time.monotonic() < deadline:
        text = f"letter {time.monotonic()}"
        if sender.send(reader.address, text) and (fetched := reader("fetch", "--timeout", 10)).code == 0:
            outcomes.append(text not in [line["text"] for line in fetched.lines("message")])
        time.sleep(0.5)
    return outcomes


threading.Thread(target=be_slow).start()
judged = sum(each(misses, pairs, len(pairs)), [])
need(len(judged) > 100, "too few sends and fetches succeeded")
verdict(
    not any(judged),
    f"{sum(judged)} of {len(judged)} fetches exited 0 without the message just saved (load {os.getloadavg()[0]:.0f})",
)
