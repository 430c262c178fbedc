"""Mail is sent while its device waits in a read guard's line. 1,100 workers wake at two slow read guards, and the send guards are idle.
Four devices that have only run `init` then send an urgent text to an address. Each must be saved within 8 s. Promise: AP4.
Control: each device has synced once before."""

import time

from crowd_kit import Lab
from local_network import CONTROL, Worker, each, need

SECONDS, ALLOWED = 150, 8
lab = Lab(f"""
name = "long-line"
warmup = "5s"
duration = "{SECONDS}s"
[fleet]
nodes = 9
directory_nodes = 3
rtt = "20ms..60ms"
[[workers]]
name = "online"
count = 4
link = "mobile"
sends_per_second = 1
[[workers]]
name = "waking"
count = 1100
link = "mobile"
receive = "poll:300s"
wake_at = "1s"
""")
reader, senders, guards = Worker(), [Worker() for _ in range(4)], lab.nodes("read")
for sender in senders * CONTROL:
    sender("sync").must()


def send(sender: Worker) -> tuple[float, int]:
    began, done = time.monotonic(), sender("send", reader.address, "help", "--urgent", "--wait")
    return time.monotonic() - began, done.code


lab.wait_until(0)
lab.slow_down(guards, runs=0.004, stands=0.076, until=SECONDS)
lab.wait_until(5)
line = lab.total(guards, "guard_workers_in_line")
need(line > 300, f"only {line} workers were in line")
outcomes = sorted(each(send, senders))
lab.verdict(
    all(took <= ALLOWED and code == 0 for took, code in outcomes),
    f"with {line} in line, the sends took " + ", ".join(f"{took:.1f} s (exit {code})" for took, code in outcomes),
)
