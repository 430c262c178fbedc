"""A follower that a shell has started with SIGTSTP ignored is not stopped by it. Promise: B2. Control: no signal."""

import signal
import subprocess
import time
from pathlib import Path

from local_network import CONTROL, Worker, need, spawn, up, verdict

up()
sender, reader = Worker(), Worker()
signal.signal(signal.SIGTSTP, signal.SIG_IGN)
follower = spawn("--home", reader.home, "fetch", "--follow", stdout=subprocess.PIPE, process_group=0)
need(sender.send(reader.address, "before") and any("before" in line for line in follower.stdout), "it never followed")
if not CONTROL:
    follower.send_signal(signal.SIGTSTP)
time.sleep(3)
is_stopped = ") T " in Path(f"/proc/{follower.pid}/stat").read_text()
follower.kill()
verdict(not is_stopped, f"it has stopped: {is_stopped}")
