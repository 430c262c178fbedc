"""A program that a debugger has frozen between writes stops no command on its home, and carries on when it wakes.

The control freezes nothing.
"""

import ctypes
import os
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict, within
from programs import Integrator, example

SEIZE, INTERRUPT, DETACH, ALL_THREADS = 0x4206, 0x4207, 17, 0x40000000
ptrace = ctypes.CDLL(None).ptrace

up()
office, field = Worker(), Worker()
program = Integrator(example("integrator"), office, online="offline")
waiting = program("text", field.address, "before")
shown = ROOT / "shown"
spawn("--home", office.home, "fetch", "--follow", stdout=shown.open("w"), stderr=subprocess.DEVNULL)
need(field.send(office.address, "first") and within(20, lambda: "first" in shown.read_text()), "nothing follows")

# Unlike SIGSTOP, no signal undoes this.
threads = [] if CONTROL else [int(task.name) for task in Path(f"/proc/{program.process.pid}/task").iterdir()]
# Holding SQLite's lock keeps the program from being caught inside a write, where nothing can take that from it.
with closing(sqlite3.connect(office.home / "mail.db", timeout=30)) as store:
    if __name__ == "__main__":
        store.execute("BEGIN IMMEDIATE")
    frozen = [one for one in threads if ptrace(SEIZE, one, None, None) == ptrace(INTERRUPT, one, None, None) == 0]
    need(CONTROL or frozen, "this machine does not let a process debug its child")
    for thread in frozen:
        os.waitpid(thread, ALL_THREADS)
sent = office("send", field.address, "during", "--wait")
followed = field.send(office.address, "second") and within(10, lambda: "second" in shown.read_text())
for thread in frozen:
    ptrace(DETACH, thread, None, None)

after = program.ask("text", field.address, "after")
program.ask("online", "yes")
states = [program.ask("wait", row, 20) for row in (waiting, after)]
got = field.fetch()
field.send(office.address, "third")
within(20, lambda: "third" in shown.read_text())
printed = [shown.read_text().count(text) for text in ("first", "second", "third")]
verdict(
    followed and (sent.code, states, got, printed) == (0, ["Saved"] * 2, ["before", "during", "after"], [1] * 3),
    f"`send` exited {sent.code}, the program's mail is {states}, the reader has {got}, and a follower printed {printed}",
)
