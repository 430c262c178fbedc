"""A follower that is paused and resumed goes on, though another command was waking it just then. Promises: W3, K23.
Control: it is resumed before the other command looks."""

import random
import signal
import time
from pathlib import Path

from device_kit import noise, queue, start
from local_network import CONTROL, Worker, each, up, verdict

up()
sender = Worker()


def stays_stopped(_: int) -> int | None:
    worker = Worker()
    queue(sender, worker.address, [noise(7000) for _ in range(16)])
    follower = start(worker, "fetch", "--follow")  # Into a pager that is full, so it has the turn to print.
    time.sleep(2)
    for trial in range(1, 21):
        follower.send_signal(signal.SIGSTOP)
        other = start(worker, "ui")
        time.sleep(0.5 if CONTROL else random.uniform(1.0, 1.06))
        follower.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        other.kill()
        other.communicate()
        if "State:\tT" in Path(f"/proc/{follower.pid}/status").read_text():
            time.sleep(10)
            return trial if "State:\tT" in Path(f"/proc/{follower.pid}/status").read_text() else None
    return None


trials = [trial for trial in each(stays_stopped, range(4)) if trial]
verdict(not trials, f"{len(trials)} of 4 followers were still stopped 10 s after SIGCONT, at trials {trials}")
