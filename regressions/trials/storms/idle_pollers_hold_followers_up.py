"""A follower keeps its five seconds when its read guard is restarted, however many idle workers share that guard. 800 workers who
poll every 30 s are connected to two slow read guards, and one guard is stopped cleanly. The lab's checker judges 20 followers.
Promises: L1, L12, B7, B8. Control: the pollers are not connected, and wake at the restart. The line is then as long."""

import re

from crowd_kit import Lab
from local_network import CONTROL, need

RESTART_AT, SECONDS = 12, 36

lab = Lab(f"""
name = "idle-pollers"
warmup = "3s"
duration = "{SECONDS}s"
[fleet]
nodes = 9
directory_nodes = 3
rtt = "20ms..60ms"
[[workers]]
name = "following"
count = 20
link = {{ rtt = "400ms" }}
sends_per_second = 20
[[workers]]
name = "polling"
count = 800
link = "mobile"
receive = "poll:30s"
wake_at = "{RESTART_AT - 1 if CONTROL else 0}s"
popularity = 0.001
[[faults]]
at = "{RESTART_AT}s"
action = "restart"
target = "guards"
for = "4s"
""")
guards = lab.nodes("read")
lab.wait_until(RESTART_AT - 3)
need(CONTROL or lab.total(guards, "worker_links") > 800, "the pollers were not all connected")
lab.slow_down(guards, runs=0.004, stands=0.076, until=SECONDS)
lab.wait_until(RESTART_AT + 6)
line = lab.total(guards, "guard_workers_in_line")
need(lab.report(150), "the lab gave no report")
report = "\n".join(lab.said)
print(report)
late = re.findall(r"reached the follower \S+ ([\d.]+) s after", report)
count = re.search(r"Ordered: +\d+ checks, (\d+)", report)[1]
worst = re.search(r"follower_wait +\d+ +\S+ +\S+ +\S+ +(\S+)", report)[1]
starved = re.findall(r"each step of a client waited (\d+) ms", report)
lab.verdict(
    not late,
    f"{count} texts were late, and the worst took {float(worst):.1f} s; {line} workers were in line 6 s after the "
    f"restart; the lab's steps waited at worst {max(map(int, starved), default='under 25')} ms",
)
