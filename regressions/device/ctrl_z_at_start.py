"""Ctrl-Z on a command that is starting does not stop the others on its home.
Promise: W3. Control: it comes once the command is under way."""

import random
import signal
import subprocess
import time

from device_kit import start
from local_network import CONTROL, Worker, up, verdict
from page_kit import Page

up()
worker, friend = Worker(), Worker()
page = Page(worker)
for trial in range(1, 201):
    child = start(worker, "fetch", "--follow", process_group=0)
    time.sleep(random.uniform(0.2, 0.3) if CONTROL else random.uniform(0.002, 0.03))
    child.send_signal(signal.SIGTSTP)
    other = start(worker, "low-data", "on" if trial % 2 else "off")
    try:
        other.communicate(timeout=40)
    except subprocess.TimeoutExpired:
        names = {str(file.stat().st_ino): file.name for file in [worker.home, *worker.home.iterdir()]}
        locks = [line.split() for line in open("/proc/locks") if f" {child.pid} " in line and "WRITE" in line]
        held = [names.get(lock[-3].split(":")[-1]) for lock in locks]
        verdict(False, f"trial {trial}: another command hangs for over 40 s; the stopped one has locked {held}")
    if other.returncode:
        verdict(False, f"trial {trial}: another command exits {other.returncode}")
    child.kill()
    child.communicate()
verdict(True, "200 trials")
