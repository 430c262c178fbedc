"""After a backup has been moved into place, commands send, though the chat page was left open over the old store.
Promises: W3, W5, W28. Control: the page is closed first."""

import shutil
import time

from device_kit import Listener
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

up()
worker, friend = Worker(), Worker()
need(worker.send(friend.address, "before", 60), "the first send was not saved")
shutil.copy(worker.home / "mail.db", ROOT / "backup")
page = Listener(worker, "ui")
need(friend.send(worker.address, "hello", 60), "the second send was not saved")
need(within(30, lambda: worker("status").must().lines("status")[0]["new"]), "the page never fetched")
time.sleep(3)
if CONTROL:
    page.stop()
for name in "mail.db-wal", "mail.db-shm":
    (worker.home / name).unlink(missing_ok=True)
(ROOT / "backup").rename(worker.home / "mail.db")
sent = worker("send", friend.address, "help", "--urgent", "--wait", "--timeout", 40)
if sent.code:
    doctor = worker("doctor")
    print(f"doctor exits {doctor.code}")
    page.stop()
    need(worker("sync").code == 0, "it does not go without the page either")
verdict(sent.code == 0, f"`send --urgent --wait` exits {sent.code}")
