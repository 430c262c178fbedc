"""A laptop fetches an invitation and runs `drop` while full disks keep the group off the worker's list. The phone still gets the group.

It mounts a tmpfs in a namespace of its own. Control: the disks have room.
"""

import shutil
import subprocess

import own_mounts  # noqa: F401
from local_network import CONTROL, NET, Worker, need, run, up, verdict, within
from owner import crash


def resize(size: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", NET], check=True)


NET.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disks", NET], check=True)
up()
admin, laptop, other = Worker(), Worker(), Worker()
laptop("contact", "add", "admin", admin.address).must()
phone = laptop.restored()
for device in laptop, phone, laptop:
    device("sync").must()
admin("group", "create", "clinic", laptop.address, "--wait").must()
need(admin.send("clinic", "post"), "the post was not saved")
if not CONTROL:
    resize(shutil.disk_usage(NET).used + (30 << 20))
    need(within(30, lambda: other("send", other.address, "x", "--wait", "--timeout", 1).code == 3), "not full")
laptop("fetch")
dropped = laptop("drop", "--timeout", 10)
crash(laptop.home)
resize(2 << 30)
need(within(30, lambda: other.send(admin.address, "room again", 2)), "the swarm did not resume")
admin("sync")
held = within(15, lambda: "post" in phone.fetch())

run("local", "down", "--dir", NET)
subprocess.run(["umount", "--lazy", NET])
verdict(held, f"`drop` exits {dropped.code}; with room again, the phone has {phone.shown}")
