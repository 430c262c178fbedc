"""A dropped file is sent again while the swarm's disks are full for a moment. If that is called saved, the file arrives.

Promises: B1, C1, C20, and "Once" for dropped files. It mounts a tmpfs in a namespace of its own. Control: the disks have room.
"""

import os
import shutil
import subprocess

import own_mounts  # noqa: F401
from local_network import CONTROL, NET, ROOT, Worker, need, run, up, verdict, within


def resize(size: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", NET], check=True)


NET.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disks", NET], check=True)
up()
sender, laptop, other = Worker(), Worker(), Worker()
phone = laptop.restored()
phone("low-data", "on").must()
(ROOT / "map.bin").write_bytes(b"DATA" + os.urandom(200_000))
send = "send", phone.address, "the map", "--file", ROOT / "map.bin", "--id", "map", "--wait", "--timeout", 5

sender(*send).must()
row = phone("fetch").must().lines("preview")[0]["row"]
laptop("fetch").must()
laptop("drop").must()
need(phone("fetch").must().lines("preview")[0]["file"]["state"] == "lost", "the phone did not lose the file")

if not CONTROL:
    resize(shutil.disk_usage(NET).used + (30 << 20))
    need(
        within(30, lambda: other("send", other.address, "x", "--wait", "--timeout", 1).code == 3),
        "the disks are not full",
    )
resent = sender(*send)
resize(2 << 30)
need(within(30, lambda: other.send(sender.address, "room again", 2)), "the swarm did not resume")
sender("sync")
phone("fetch").must()
saved = phone("save", row)

run("local", "down", "--dir", NET)
subprocess.run(["umount", "--lazy", NET])
verdict(
    saved.code == 0,
    f"the resend exits {resent.code}; with room again, and after a sync, the phone's `save` exits {saved.code}",
)
