"""Deleting a conversation costs about the same for each file, however many it has.

Voice notes are padded to a few sizes (docs/reference/packing.md), and an instrument's readings often have one. Here 100 and then
1,000 different files of one size are received and deleted. The measure is what the command reads. In the control, each file
has a size of its own.
"""

import os

os.environ["TMPDIR"] = "/dev/shm"

import json
import subprocess
from pathlib import Path

from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict

FEW, MANY, TIMES_MAX = 100, 1000, 3


def megabytes_each(count: int) -> float:
    sender, reader, lines = Worker(), Worker(), ""
    reader("contact", "add", "Gauge", sender.address).must()
    for number in range(count):
        (file := ROOT / f"{number}.bin").write_bytes(os.urandom(3 * 8188 + number * CONTROL))
        lines += json.dumps({"to": reader.address, "file": str(file)}) + "\n"
    sender("send", "--json-lines", "--keep-location", "--no-compress", "--wait", stdin=lines).must()
    reader("fetch").must()
    need(len(os.listdir(reader.home / "downloads")) == count, "the files did not come")
    deleting = spawn("--home", reader.home, "delete", "--conversation", "Gauge", stdout=subprocess.DEVNULL)
    os.waitid(os.P_PID, deleting.pid, os.WEXITED | os.WNOWAIT)
    read = int(Path(f"/proc/{deleting.pid}/io").read_text().split()[1])
    need(deleting.wait() == 0 and not os.listdir(reader.home / "downloads"), "they were not deleted")
    return read / 1e6 / count


up()
few, many = megabytes_each(FEW), megabytes_each(MANY)
verdict(
    many < TIMES_MAX * few,
    f"deleting reads {few:.2f} MB for each of {FEW} files of 25 kB, and {many:.2f} MB for each of {MANY}",
)
