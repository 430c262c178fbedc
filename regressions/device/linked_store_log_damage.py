"""Damage in the middle of the log of a linked mail.db (N804) is detected. Promise: W30. Control: it is no link."""

import subprocess
import time

from local_network import CONTROL, Worker, need, spawn, up, verdict
from owner import crash

up()
worker, friend = Worker(), Worker()
store = worker.home / "mail.db"
if not CONTROL:
    store.symlink_to(store.rename(worker.home.parent / "elsewhere.db"))
page = spawn("--home", worker.home, "ui", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
for text in "abcdef":
    friend.send(worker.address, text)
time.sleep(2)
crash(worker.home, page.pid)
page.wait()
log = store.resolve().with_name(f"{store.resolve().name}-wal")
need(log.stat().st_size > 50_000, "the log is short")
with open(log, "r+b") as file:
    file.seek(log.stat().st_size // 3)
    file.write(b"\xff" * 64)
checked = worker("doctor")
verdict(checked.code != 0, f"doctor exits {checked.code}")
