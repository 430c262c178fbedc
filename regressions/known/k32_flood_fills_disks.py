"""One worker's files do not take all of a swarm's disks, and the status names the nodes that refuse them. Promises: X1, X5.
Control: one file is sent."""

import own_mounts  # noqa: F401

import os

from local_network import CONTROL, Worker, need, run, verdict, within
from rig import found

found(disk="200m")
flooder, sender, reader = Worker(), Worker(), Worker()
file, saved = flooder.home.with_suffix(".file"), 0
for _ in range(1 if CONTROL else 30):
    file.write_bytes(os.urandom(8 << 20))
    if flooder("send", flooder.address, "--file", file, "--wait", "--timeout", 20).code:
        break
    saved += 1
need(saved and saved < 30, f"{saved} files were saved")
is_saved = sender.send(reader.address, "hello")


def is_named():
    flooder("sync", "--timeout", 1)
    return "turning workers away" in run("network", "status").out


is_told = not CONTROL and within(40, is_named)
verdict(
    is_saved and (is_told or CONTROL),
    f"after {saved} files of 8 MiB, a text for another is saved: {is_saved}; the status names the nodes: {is_told}",
)
