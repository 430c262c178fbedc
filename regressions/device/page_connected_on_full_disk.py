"""A page that cannot take mail in, since its disk is full, says so, as `fetch --follow` does. Promises: B2, U4. Control: the disk is not filled."""

import os
import shutil
import subprocess
import sys
import time

if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

from browser import Browser, Tab
from local_network import CONTROL, ROOT, Worker, need, up, verdict
from page_kit import Page, befriend

up()
worker, friend = Worker(), Worker()
key, disk = befriend(worker, "office", friend), ROOT / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "none", disk], check=True)
worker.home = shutil.copytree(worker.home, disk / "home")
browser = Browser()
tab = Tab(browser, f"{Page(worker).link}#{key}")
need(friend.send(worker.address, "first") and tab.shows("first", 30), "the page never worked")
time.sleep(2)
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
friend("send", worker.address, "EVACUATE", "--urgent", "--wait").must()
said = set()
for _ in range(60):
    time.sleep(0.5)
    said.add(
        tab.value("document.querySelector('#link').innerText + ' ' + document.querySelector('#problem').innerText")
    )
shown = "EVACUATE" in tab.words()
browser.close()
subprocess.run(["umount", "-l", disk])
verdict(
    shown or any("disk" in words for words in said),
    f"30 s after it was saved, shown: {shown}; the page said only {said}",
)
