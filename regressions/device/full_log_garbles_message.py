"""`fetch --follow --json >> inbox.log 2>&1` leaves every message on a line of its own, when the log's disk fills for a while.
Promises: W10, W33. Control: the disk has room. It is a small tmpfs in a mount namespace of the check's own. Needs `unshare`."""

import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-Urm", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

import subprocess
import time

from device_kit import objects, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

up()
sender, reader, disk = Worker(), Worker(), ROOT / "disk"
disk.mkdir()
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk]).returncode == 0, "no tmpfs")
path = disk / "inbox.log"
# The log's last page has 60 bytes left. Any number below the length of the warning will do.
path.write_text("#" * (os.statvfs(disk).f_frsize - 61) + "\n")
if not CONTROL:
    (disk / "film").write_bytes(bytes(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize))
need(sender.send(reader.address, "first", 60), "the send was not saved")
reader("sync").must()
with open(path, "a") as log:
    follower = start(reader, "fetch", "--follow", stdout=log, stderr=log)
within(15, lambda: not path.read_text().endswith("#\n"))
time.sleep(2)
(disk / "film").unlink(missing_ok=True)
need(sender.send(reader.address, "second", 60), "the send was not saved")
need(within(60, lambda: "second" in path.read_text()), "the follower did not go on")
follower.terminate()
follower.wait()
text = path.read_text()
subprocess.run(["umount", "-l", disk])
got = [line["text"] for line in objects(text) if line["type"] == "message"] + reader.fetch()
print(*(line[:150] for line in text.splitlines()[1:]), sep="\n")
verdict(got == ["first", "second"], f"the log's JSON lines and a later fetch have {got}")
