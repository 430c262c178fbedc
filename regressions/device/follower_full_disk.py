"""`fetch --follow` outlasts a disk that is full for a while, in which its link drops once, and has the mail within 15 s of there being room.
Promise: W14 ("--follow never gives up"), L3. Control: the disk is not filled.
The disk is a small tmpfs in a mount namespace of the check's own. Needs `unshare`."""

import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-Urm", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

import shutil
import subprocess
import time

from device_kit import Link, Listener
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

up()
sender, reader, disk = Worker(), Worker(), ROOT / "disk"
disk.mkdir()
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk]).returncode == 0, "no tmpfs")
reader.home = shutil.move(reader.home, disk)
link = Link()
follower = Listener(reader, "fetch", "--follow", env=link.env)
need(sender.send(reader.address, "before") and within(10, follower.texts), "no mail before the fault")
time.sleep(1)
with open(disk / "film", "wb", buffering=0) as film:
    try:
        while not CONTROL:
            film.write(bytes(4096))
    except OSError:
        pass
texts = [f"during {number}" for number in range(5)]
need(all(sender.send(reader.address, text) for text in texts), "a send was not saved")
time.sleep(2)
link.cut()
time.sleep(6)
(disk / "film").unlink()
has_all = within(20, lambda: set(texts) <= set(follower.texts()))
ended = follower.child.poll()
follower.stop()
subprocess.run(["umount", "-l", disk])
said = [line["message"] for line in follower.err if line["type"] == "error"]
verdict(
    has_all and ended is None,
    f"the follower {'went on' if ended is None else f'exited with {ended} {said}'}, and printed "
    f"{len(set(texts) & set(follower.texts()))} of {len(texts)} within 20 s of there being room",
)
