"""With 1 MB left, the older of two files of 6 MB is deleted. Its room must come back, or `delete` say why not.
N2824.

--control: 2 MB are left.
"""

import own_mounts  # noqa: F401

import os
import shutil
import subprocess

from local_network import CONTROL, NET, ROOT, Worker, up, verdict
from office import Device

disk = ROOT / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
up()
amina, bob = Worker(), Device()
bob.home = disk / "home"
bob.address = bob("init", "--invite", NET / "invite").must().lines("address")[0]["address"]
bob("contact", "add", "Amina", amina.address).must()
for caption in "deleted", "kept":
    (ROOT / "survey.bin").write_bytes(os.urandom(6_000_000))
    amina("send", bob.address, caption, "--file", ROOT / "survey.bin", "--keep-location", "--wait").must()
    bob("sync").must()
# A command that writes also empties the store's log, which could otherwise lend its room.
bob("low-data", "on").must()
row = bob("history", "Amina").must().lines("message")[0]["row"]
with open(disk / "videos", "wb") as other:
    os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (2_000_000 if CONTROL else 1_000_000))
deleted = bob("delete", row)
synced = [bob("sync").code for _ in range(3)]
free = shutil.disk_usage(disk).free
verdict(
    free > 6_000_000 or deleted.code != 0 or bool(deleted.err),
    f"`delete` exits {deleted.code} with {(deleted.out + deleted.err).strip()}, and `sync` {synced}; {free:,} bytes are free",
)
