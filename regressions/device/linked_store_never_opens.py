"""After a crash, mail.db is moved elsewhere and a link is left in its place. The home goes on working, through a second crash.
Control: the empty log that the first crash left is deleted."""

import subprocess
import time

from local_network import CONTROL, Worker, spawn, up, verdict
from owner import crash

up()
worker, other = Worker(), Worker()
store, log = worker.home / "mail.db", worker.home / "mail.db-wal"


def crash_follower_after(act) -> None:
    follower = spawn("--home", worker.home, "fetch", "--follow", stdout=subprocess.DEVNULL)
    time.sleep(3)
    act()
    crash(worker.home, follower.pid)
    follower.wait()


crash_follower_after(
    lambda: worker("send", other.address, "before", "--timeout", 0) and time.sleep(2) or worker("low-data", "on")
)
if log.stat().st_size:
    # An earlier release leaves more in its log. A clean end moves that into the store.
    worker("status").must()
    log.touch()
if CONTROL:
    log.unlink()
store.symlink_to(store.rename(worker.home.parent / "elsewhere.db"))
crash_follower_after(lambda: [other.send(worker.address, text) for text in "abc"] and time.sleep(2))
synced, repaired = worker("sync"), worker("repair")
verdict(synced.code == 0, f"sync exits {synced.code}, repair {repaired.code}: {repaired.err.strip()}")
