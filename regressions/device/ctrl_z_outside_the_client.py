"""Ctrl-Z on a command that is closing its store, or that opens it without a client, does not stop the others on its home.
Promises: W3, and K23's "what is left". Control: it is resumed at once."""

import random
import signal
import subprocess
import time

from device_kit import start
from local_network import CONTROL, Worker, each, up, verdict

up()
friend = Worker()


def hangs(words: list[str]) -> str | None:
    worker, took = Worker(), []
    for _ in range(5):
        began = time.monotonic()
        worker(*words).must()
        took.append(time.monotonic() - began)
    for trial in range(1, 151):
        child = start(worker, *words, process_group=0)
        time.sleep(random.uniform(0.002, min(took)))
        child.send_signal(signal.SIGTSTP)
        if CONTROL:
            child.send_signal(signal.SIGCONT)
        other = start(worker, "send", friend.address, "help", "--urgent", "--timeout", 0)
        try:
            said = other.communicate(timeout=40)[1]
        except subprocess.TimeoutExpired:
            names = {str(file.stat().st_ino): file.name for file in worker.home.iterdir()}
            locks = [line.split() for line in open("/proc/locks") if f" {child.pid} " in line and "WRITE" in line]
            return f"{words[0]}, trial {trial}, has locked {[names.get(lock[-3].split(':')[-1]) for lock in locks]}"
        if other.returncode:
            return f"{words[0]}, trial {trial}: `send` exits {other.returncode}: {said.strip()[-90:]}"
        child.kill()
        child.communicate()
    return None


found = [one for one in each(hangs, [["history"], ["fetch"], ["address"], ["doctor"]]) if one]
verdict(not found, f"`send` fails, or hangs for over 40 s, behind: {found}")
