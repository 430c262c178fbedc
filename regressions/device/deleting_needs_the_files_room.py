"""A file of 12 MB disappears, and another is deleted, on a disk with 4 MB left. Texts still move. N2727, N2728.

Control: the disk has room.
"""

import own_mounts  # noqa: F401

import os
import shutil
import subprocess
import time

from local_network import CONTROL, NET, ROOT, Worker, need, up, verdict
from office import Device

disk = ROOT / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
up()
amina, bob = Worker(), Device()
bob.home = disk / "home"
bob.address = bob("init", "--invite", NET / "invite").must().lines("address")[0]["address"]
bob("contact", "add", "Amina", amina.address).must()
for caption, timer in ("timed", "1s"), ("deleted", "off"), ("kept", "off"):
    (ROOT / "survey.bin").write_bytes(os.urandom(12_000_000))
    amina("timer", bob.address, timer).must()
    amina("send", bob.address, caption, "--file", ROOT / "survey.bin", "--keep-location", "--wait").must()
    bob("sync").must()
# A command that writes also empties the store's log, which could otherwise lend its room.
bob("low-data", "on").must()


def fill(name: str) -> None:
    with open(disk / name, "wb") as other:
        os.posix_fallocate(other.fileno(), 0, max(1, shutil.disk_usage(disk).free - 4_000_000) if not CONTROL else 1)


def rows() -> dict[str, int]:
    return {line["text"]: line["row"] for line in bob("history", "Amina").must().lines("message")}


fill("videos")
# Reading starts the timer.
before = rows()
need(len(before) == 3, "the files did not come")
time.sleep(1.5)
need(amina.send(bob.address, "text"), "the text was not saved")
synced = bob("sync").code
fill("more videos")
deleted = bob("delete", before["deleted"]).code
after, free = list(rows()), shutil.disk_usage(disk).free
verdict(
    (synced, deleted, after) == (0, 0, ["kept", "text"]) and free > 12_000_000,
    f"`sync` exits {synced}, and `delete` {deleted}; {after} stay, and {free:,} bytes are free",
)
