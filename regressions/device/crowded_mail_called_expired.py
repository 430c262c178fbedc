"""Strangers' text that waited in the swarm for room is all printed once there is room, and none is called expired.
Promise: the count of missed mail (K42, N27). Control: the disk always has room."""

import base64
import os
import shutil
import subprocess
import sys

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

from local_network import CONTROL, ROOT, Worker, each, need, up, verdict

up()
reader, disk = Worker(), ROOT / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
reader.home = shutil.copytree(reader.home, disk / "home")
(disk / "filler").write_bytes(b"" if CONTROL else b"x" * (72 << 20))


def write(stranger: Worker) -> None:
    for _ in range(270):
        text = "x" + base64.b85encode(os.urandom(6200)).decode()
        stranger("send", reader.address, text, "--no-compress", "--timeout", 0).must()
    stranger("sync").must()


each(write, [Worker() for _ in range(4)])
first = reader("fetch").must()
need(CONTROL or "crowded" in first.err, "nothing had to wait")
(disk / "filler").unlink()
second = reader("fetch").must()
counts = [len(one.lines("message")) for one in (first, second)]
subprocess.run(["umount", "--lazy", disk])
verdict(
    sum(counts) == 1080 and "expired" not in second.err,
    f"of 1080, two fetches print {counts}, and say {first.err.strip()} {second.err.strip()}",
)
