"""A read guard lets a crowd in as fast as it can serve it. 1,100 workers wake. One of the two read guards has half a core, and stands still
for 200 ms at a time, as on a crowded host. The other is sound. All must be in within 30 s, and so must six real `fetch` commands.
Promise: AP1. Control: that guard has the same half of a core, and stands still for 20 ms at a time."""

import time
from concurrent.futures import ThreadPoolExecutor

from crowd_kit import Lab
from local_network import CONTROL, Worker, need

ALLOWED, STALL = 30, 0.02 if CONTROL else 0.2

lab = Lab(f"""
name = "jittery-guard"
warmup = "5s"
duration = "{ALLOWED + 30}s"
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
wake_at = "2s"
""")
sender, readers, (jittery, sound) = Worker(), [Worker() for _ in range(6)], lab.nodes("read")
for reader in readers:
    need(sender.send(reader.address, "hello"), "a text was not saved")
pid = lab.pid(jittery)


def cpu_seconds():
    return time.clock_gettime(~pid << 3 | 2)


lab.wait_until(0)
lab.slow_down([jittery], runs=STALL, stands=STALL, until=ALLOWED + 10)
lab.wait_until(7)
fetches = [ThreadPoolExecutor().submit(reader.fetch) for reader in readers]
began, used = lab.now(), cpu_seconds()
while True:
    seen, others = lab.metrics(jittery), lab.metrics(sound)
    line, now = int(seen.get("guard_workers_in_line", 0)), lab.now()
    connected, served = (
        int(seen["worker_links"] + others["worker_links"]),
        sum(it.done() and it.result() == ["hello"] for it in fetches),
    )
    is_done = line == 0 and connected >= 1100 and served == len(readers)
    if is_done or now > 2 + ALLOWED:
        break
    time.sleep(1)
lab.verdict(
    is_done,
    f"{now - 2:.0f} s after the waking {line} workers are in that guard's line, and {served} of 6 real fetches have been "
    f"served; it lets in {seen.get('guard_turns_per_second', 0):.0f} a second, and has used {(cpu_seconds() - used) / (now - began + 0.01):.2f} "
    f"of its 0.5 cores; the other guard has {others.get('guard_workers_in_line', 0):.0f} in line",
)
