"""A worker of 0.4.0 can join and send after a restore, which puts epochs in the map.
Promises: B1. Control: the worker is of this release."""

import os
import subprocess
import time

from local_network import CONTROL, NET, PROGRAM, ROOT, Worker, need, verdict
from rig import back_up_everything, found, restore_everything, settle

OLD = PROGRAM if CONTROL else os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build of 0.4.0")


def earlier(*words: object) -> str:
    command = [str(word) for word in (OLD, "--home", ROOT / "earlier", *words)]
    return subprocess.run(command, capture_output=True, text=True, check=False).stderr


machines = sum(found(), [])
back_up_everything(machines)
restore_everything(machines)
settle("40s")
time.sleep(3)
reader = Worker()
earlier("init", "--invite", NET / "invite")
errors = earlier("send", reader.address, "from 0.4.0", "--wait", "--timeout", 20)
verdict(reader.fetch() == ["from 0.4.0"], f"the reader has {reader.shown}; the sender said {errors!r}")
