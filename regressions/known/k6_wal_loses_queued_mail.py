"""Mail that `send` has queued survives harm to `mail.db-wal` after a crash, or its loss is reported. Promises: W4, W30.
Control: the crash alone."""

import os
import time

from local_network import CONTROL, Worker, need, up, verdict
from owner import crash
from rig import OFFLINE, Page, at, flip

up()
reader, silent = Worker(), []
for harm in "one flipped bit", "cut to half", "deleted":
    sender = Worker()
    page = Page(sender, OFFLINE)
    at(sender, "send", reader.address, harm, "--timeout", 0, env=OFFLINE).must()
    time.sleep(2)
    crash(sender.home, page.process.pid)
    page.process.wait()
    wal = sender.home / "mail.db-wal"
    size = wal.stat().st_size if wal.exists() else 0
    if size and not CONTROL:
        {
            "one flipped bit": lambda: flip(wal, size - 100),
            "cut to half": lambda: os.truncate(wal, size // 2),
            "deleted": wal.unlink,
        }[harm]()
    results = [at(sender, command) for command in ("doctor", "repair", "sync")]
    is_told = any(result.code for result in results) or "Nothing was changed" not in results[1].out
    need(Worker().send(reader.address, "probe"), "the network does not work")
    silent += [harm] * (harm not in reader.fetch() and not is_told)
verdict(not silent, f"queued messages lost with no word from doctor, repair or sync: {len(silent)} of 3 {silent}")
