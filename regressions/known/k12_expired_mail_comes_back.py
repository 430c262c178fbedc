"""A message that was saved and has expired does not come back when a send guard resumes from a pause of under 7 s. The retention is 2 s.
Promises: B3, C4, C31. Control: the paused guard is killed instead."""

import signal
import subprocess
import time

from local_network import CONTROL, Worker, need, verdict, within
from rig import Link, found, spawn

_, relays, _ = found(settings=("--retention", "2s"))
guards = [relay for relay in relays if relay.listed()["duty"] == "send"]
sender, reader, link = Worker(), Worker(), Link()
spawn("--home", sender.home, "fetch", "--follow", env=link.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
need(sender.send(reader.address, "first"), "the first send was not saved")
used = [guard for port in link.ports for guard in guards if guard.port == port]
need(used, "the follower used no send guard")
first, second = reader.restored(), reader.restored()
guard = used[-1]
# A guard looks for stalls every 3 s, so a pause of over 7 s may count as one of 10.
began = time.monotonic()
guard.tell(signal.SIGSTOP)
need(sender.send(reader.address, "once", timeout=5), "the send was not saved by another guard")
need("once" in reader.fetch(), "the message never came")
time.sleep(max(0, began + 6.3 - time.monotonic()))
need(not first.fetch(), "the message has not expired")
guard.tell(signal.SIGKILL if CONTROL else signal.SIGCONT)
paused = time.monotonic() - began
within(3, second.fetch)
verdict(not second.shown, f"after the guard's pause of {paused:.1f} s, the mailbox that was empty has {second.shown}")
