"""After a crash a backup is copied over a mail.db that is a link (N804). The home opens, with the foreign log set aside, as library.md says.
Control: it is no link."""

import shutil
import subprocess
import time

from local_network import CONTROL, ROOT, Worker, spawn, up, verdict

up()
worker, friend = Worker(), Worker()
store = worker.home / "mail.db"
if not CONTROL:
    store.symlink_to(store.rename(worker.home.parent / "elsewhere.db"))
worker("sync").must()
shutil.copy(store, ROOT / "backup")
for text in "abc":
    worker.send(friend.address, text)
page = spawn("--home", worker.home, "ui", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
for text in "def":
    friend.send(worker.address, text)
time.sleep(2)
page.kill()
page.wait()
shutil.copy(ROOT / "backup", store)
synced, repaired = worker("sync"), worker("repair")
verdict(synced.code == 0, f"sync exits {synced.code}, repair {repaired.code}: {repaired.err.strip()}")
