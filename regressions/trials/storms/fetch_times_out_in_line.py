"""No command times out while its guard keeps answering. 1,100 workers wake at two slow read guards, and four real `fetch --timeout 6`
join the line behind them. Each must get its text. Promise: AP3. Control: the default timeout of 30 s."""

import time

from crowd_kit import Lab
from local_network import CONTROL, Worker, each, need

SECONDS = 150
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
sender, readers = Worker(), [Worker() for _ in range(4)]
for reader in readers:
    need(sender.send(reader.address, "hello"), "a text was not saved")


def fetch(reader: Worker) -> tuple[bool, str]:
    began, done = time.monotonic(), reader("fetch", *[] if CONTROL else ["--timeout", 6])
    need('"in_line"' in done.out + done.err, "a fetch did not have to wait in line")
    error = (
        done.err.partition('"message":"')[2].partition('"')[0] or done.out.partition('"message":"')[2].partition('"')[0]
    )
    return (
        done.code == 0 and "hello" in done.out,
        f"exit {done.code} after {time.monotonic() - began:.0f} s {error}".strip(),
    )


lab.wait_until(0)
lab.slow_down(lab.nodes("read"), runs=0.004, stands=0.076, until=SECONDS)
lab.wait_until(5)
outcomes = sorted(each(fetch, readers))
lab.verdict(outcomes[0][0], f"{sum(is_served for is_served, _ in outcomes)} of 4 were served; one had {outcomes[0][1]}")
