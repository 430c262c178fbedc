"""Saved mail stays readable on full disks through a rolling restart, one member at a time. Promises: C20, B2.
Control: the disks have room."""

import own_mounts  # noqa: F401

import threading
import time

from local_network import CONTROL, Worker, need, verdict
from rig import Machine, found, noise, op, say

_, _, members = found(disk="200m")
sender, reader = Worker(), Worker()
need(sender.send(reader.address, noise(3_000)), "a send was not saved")
time.sleep(1)
# Other logs may have larger entries by now. A second send shows which log is the reader's.
sizes = [{log: log.stat().st_size for log in member.data.glob("groups/*/*.segment")} for member in members]
need(sender.send(reader.address, noise(3_000)), "a send was not saved")
time.sleep(1)
logs = [max((log.stat().st_size - size, log) for log, size in before.items())[1] for before in sizes]


def slack():
    """A full disk still takes what fits in the last block of a log, which for some of a node's shards is next to nothing."""
    return sorted(-log.stat().st_size % 4096 for log in logs)


while slack()[2] > 250:
    need(sender.send(reader.address, "more"), "a send was not saved")
    time.sleep(0.1)


def keep_full():
    """Another program on each disk takes whatever room a restart frees."""
    while not CONTROL:
        for member in members:
            member.fill_disk()
        time.sleep(0.01)


threading.Thread(target=keep_full, daemon=True).start()
time.sleep(3)
need(reader.restored().fetch(), "mail was unreadable before any restart")
say("bytes left in the last blocks:", slack())
for member in members:
    member.stop()
    time.sleep(1)
    member.start()
    time.sleep(4)
    need(all(map(Machine.running, members)), "a member did not start")
fetched = reader("fetch")
op("network", "status")
verdict(
    fetched.code == 0 and fetched.lines("message"),
    f"with all five members running again, fetch exited {fetched.code} with {len(fetched.lines('message'))} messages",
)
