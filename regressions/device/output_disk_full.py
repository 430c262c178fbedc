"""`fetch --json >> inbox.log` repeats nothing, and leaves no half line, when the log's disk fills. Promise: W33, W10.
Control: the disk has room. It is a small tmpfs in a mount namespace of the check's own. Needs `unshare`."""

import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-Urm", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

import subprocess
from collections import Counter

from device_kit import finish, objects, queue, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict

TEXTS = 100
up()
sender, reader, disk = Worker(), Worker(), ROOT / "disk"
disk.mkdir()
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk]).returncode == 0, "no tmpfs")
queue(sender, reader.address, (f"order {number}" for number in range(TEXTS)))
reader("sync").must()
(disk / "film").write_bytes(bytes(0 if CONTROL else (1 << 20) - 20_480))
with open(disk / "inbox.log", "a") as log:
    first = finish(start(reader, "fetch", stdout=log))
    (disk / "film").unlink()
    finish(start(reader, "fetch", stdout=log)).must()
text = (disk / "inbox.log").read_text()
subprocess.run(["umount", "-l", disk])
counts = Counter(line["row"] for line in objects(text))
need(len(counts) >= TEXTS - 1, f"{len(counts)} of {TEXTS} were printed")
twice = sum(count > 1 for count in counts.values())
verdict(
    not twice,
    f"the first fetch exited with {first.code}; {twice} of {TEXTS} messages are in the log twice, "
    f"and {len(text.splitlines()) - len(objects(text))} line is not JSON",
)
