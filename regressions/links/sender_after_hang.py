"""N1122, L3: after all relays have hung for 30 s, a waiting `send --wait` or `sync` resumes within 15 s, by QUIC and behind a proxy.

Control: the relays are killed and started again, in place of the hang.
"""

import os
import signal
import subprocess
import time

from link_tools import load, network, proxy
from local_network import CONTROL, Worker, each, spawn, verdict

HANG, PATIENCE = int(os.environ.get("HANG", 30)), int(os.environ.get("PATIENCE", 30))

kinds = network()
bob, *workers = each(lambda _: Worker(), range(9), 4)
each(lambda worker: worker("sync").must(), workers)
ways, relays = {"QUIC": None, "proxy": proxy()}, kinds["read"] + kinds["send"] + kinds["middle"]
commands = {"send": ("send", bob.address, "hello", "--wait"), "sync": ("sync",)}
cases = list(zip(workers, 2 * [(way, command) for way in ways for command in commands], strict=True))
for relay in relays:
    relay.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
waiting = []
for worker, (way, command) in cases:
    if command == "sync":
        worker("send", bob.address, "hello", "--timeout", 0).must()
    words = "--home", worker.home, *commands[command], "--timeout", "10m"
    waiting.append(spawn(*words, env=ways[way], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(HANG)
for relay in relays:
    relay.start() if CONTROL else relay.process.send_signal(signal.SIGCONT)
back = time.monotonic()


def took(command: subprocess.Popen[str]) -> float:
    try:
        return round(time.monotonic() - back) if command.wait(PATIENCE) == 0 else float("inf")
    except subprocess.TimeoutExpired:
        return float("inf")


waits = each(took, waiting)
figures = ", ".join(f"{command} by {way} {wait}" for (_, (way, command)), wait in zip(cases, waits, strict=True))
verdict(max(waits) <= 15, f"seconds after an outage of {HANG} s: {figures} ({load()})")
