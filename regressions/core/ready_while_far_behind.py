"""A member that comes back from a crash is ready, and counts for `ok-to-stop`, only once it has caught up.

Promise: O7 and O6. It misses 100 MB, and its peers' disks take 30 ms for a read, so catching up takes about 45 s.
The operator waits for `node ready` and `ok-to-stop`, and stops two others. Control: it was stopped cleanly, not killed.
"""

import os
import signal
import time

from disk_faults import restart_with_disk
from local_network import CONTROL, ROOT, Worker, need, run, swarm, swarm_name, verdict, within

members = swarm()
disks = [restart_with_disk(member) for member in members]
names = {member: f"n{member.listed()['node']}" for member in members}
sender, reader = Worker(), Worker()
time.sleep(3)


def busiest() -> dict:
    return max(run("swarm", "show", swarm_name(), "--json").must().lines("shard"), key=lambda shard: shard["bytes"])


def send_file(megabytes: int) -> None:
    (ROOT / "file").write_bytes(os.urandom(megabytes * 10**6))
    sender("send", reader.address, "--file", ROOT / "file", "--wait").must()


send_file(1)
need(within(20, lambda: busiest()["bytes"] > 10**6 and busiest()["leader"]), "the mailbox's shard was not found")
returning, *others = (member for member in members if names[member] != f"n{busiest()['leader']}")
returning.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
for _ in range(4):
    send_file(25)
for disk in disks:
    disk.read_microseconds = 30_000
disks[members.index(returning)].read_microseconds = 0

returning.start()
started = time.monotonic()
run("node", "ready", names[returning], "--wait", "150s").must()
held = sum(path.stat().st_size for path in (returning.folder / "data" / "groups").rglob("*.segment")) / 10**6
ready_after = time.monotonic() - started
need(
    within(100, lambda: run("node", "ok-to-stop", *(names[member] for member in others[:2])).code == 0),
    "never ok to stop",
)
for member in others[:2]:
    member.stop(signal.SIGTERM)
began = time.monotonic()
sender.send(reader.address, "hello", timeout=90)
waited = time.monotonic() - began
verdict(
    held > 95 and waited < 10,
    f"ready after {ready_after:.1f} s, with {held:.0f} of 101 MB; after ok-to-stop a send waited {waited:.1f} s (load {os.getloadavg()[0]:.0f})",
)
