"""An urgent message leaves while another command on that home is suspended. Promises: W3, W5, W8. Control: no Ctrl-Z."""

import signal
import subprocess
import time

from local_network import CONTROL, Worker, need, up, verdict
from rig import at, spawn

up()
sender, reader = Worker(), Worker()
follower = spawn("--home", sender.home, "fetch", "--follow", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
need(sender.send(reader.address, "first"), "the first send was not saved")
time.sleep(2)
if not CONTROL:
    follower.send_signal(signal.SIGSTOP)
sent = at(sender, "send", reader.address, "urgent", "--urgent", "--wait")
if sent.code:
    at(sender, "sync", "--timeout", 10)
    at(sender, "doctor")
verdict("urgent" in reader.fetch(), f"`send --urgent --wait` exited {sent.code}; the reader has {reader.shown}")
