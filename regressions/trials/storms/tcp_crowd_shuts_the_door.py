"""A crowded read guard keeps letting workers in, also when the crowd's UDP is blocked. 800 workers wake at two slow read guards,
and three real `fetch` commands, whose UDP works, join them. It is wrong if the guards keep a line for 20 s and let almost nobody in.
Promises: AP1, B8. Control: the crowd's UDP works. The guards are as slow, and the crowd as large."""

import time
from concurrent.futures import ThreadPoolExecutor

from crowd_kit import Lab
from local_network import CONTROL, Worker, need

SECONDS, WINDOW, STEP = 60, 20, 5
# A tenth of the least rate in docs/protocol/appointments.md.
LET_IN_MIN = 2 * WINDOW * 5 // 10

lab = Lab(f"""
name = "tcp-crowd"
warmup = "3s"
duration = "{SECONDS + 20}s"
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
count = 800
link = "mobile"
udp = {str(CONTROL).lower()}
receive = "poll:300s"
wake_at = "2s"
""")
sender, readers, guards = Worker(), [Worker() for _ in range(3)], lab.nodes("read")
for reader in readers:
    need(sender.send(reader.address, "hello"), "a text was not saved")


def fetch(reader: Worker) -> tuple[float | None, list[int]]:
    """How long it took to show the text, and the waits that it announced."""
    began, done = time.monotonic(), reader("fetch", "--timeout", SECONDS)
    said = [line for line in (done.out + done.err).splitlines() if '"in_line"' in line]
    return time.monotonic() - began if "hello" in done.out else None, [int(it.rsplit(":", 1)[1][:-1]) for it in said]


lab.wait_until(0)
lab.slow_down(guards, runs=0.004, stands=0.076, until=SECONDS)
lab.wait_until(10)
fetches, looks = [ThreadPoolExecutor().submit(fetch, reader) for reader in readers], []
for moment in range(10, SECONDS, STEP):
    lab.wait_until(moment)
    looks.append((moment, lab.total(guards, "worker_links"), lab.total(guards, "guard_workers_in_line")))
    print("at {} s: {} connected, {} in line".format(*looks[-1]), flush=True)
    if looks[-1][2] == 0 and all(it.done() for it in fetches):
        break
need(any(line for *_, line in looks), "the guards never had a line")
served = [f"{it.result()[0]:.0f} s" for it in fetches if it.done() and it.result()[0]]
real = f"{len(served)} of 3 real fetches were served by {looks[-1][0]} s {served}"
for first in range(len(looks) - WINDOW // STEP):
    window = looks[first : first + WINDOW // STEP + 1]
    let_in = max(links for _, links, _ in window) - window[0][1]
    if all(line for *_, line in window) and let_in < LET_IN_MIN:
        lab.verdict(
            False,
            f"from {window[0][0]} to {window[-1][0]} s the guards let in {let_in} workers; at {looks[-1][0]} s "
            f"{looks[-1][1]} of 807 were connected, and the line had reached {max(it[2] for it in looks)}; {real}",
        )
lab.verdict(True, f"at {looks[-1][0]} s {looks[-1][1]} of 807 were connected, and {looks[-1][2]} in line; {real}")
