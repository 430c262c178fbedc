"""Connected followers have each post of a large group within five seconds while its other members wake, also when the members'
uplinks are what is short. This runs hot-swarm.toml with each storage node held to 4 Mbit/s, and the lab's checker judges.
Promises: L1, C25. It shows K30 and N4820 on one machine. Control: each uplink has 1,000 Mbit/s."""

from crowd_kit import Lab, own_network

own_network()

import os
import re
from pathlib import Path

from local_network import CONTROL, need

MBIT = 1000 if CONTROL else float(os.environ.get("UPLINK_MBIT", 4))
lab = Lab(Path(__file__).with_name("hot-swarm.toml").read_text())
members = lab.nodes("storage")
lab.wait_until(-3)
lab.limit_uplinks(members, MBIT)
need(lab.now() < 3, "the uplinks were limited only after the crowd had woken")
lab.wait_until(40)
sent = sorted(lab.uplink_bytes(), reverse=True)
lab.lift_limits()
need(lab.report(150), "the lab gave no report")
report = "\n".join(lab.said)
print(report)


def waits(of: str, figure: str) -> str:
    p50, p99, _, worst = re.search(
        rf"^{of} .*?^  {figure} +\d+ +(\S+) +(\S+) +(\S+) +(\S+)", report, re.M | re.S
    ).groups()
    return f"{float(p50):.1f} / {float(p99):.1f} / {float(worst):.1f} s"


late = re.findall(r"reached the follower \S+ ([\d.]+) s after", report)
count = re.search(r"Ordered: +\d+ checks, (\d+)", report)[1]
starved = re.findall(r"each step of a client waited (\d+) ms", report)
lab.verdict(
    not late,
    f"{count} texts late; p50 / p99 / worst: followers {waits('online', 'follower_wait')}, their sends "
    f"{waits('online', 'send_wait')}, catch-up {waits('waking', 'catch_up')}; the hot swarm sent {sum(sent[:6]) / 1e6:.0f} MB, "
    f"and the other {sum(sent[6:]) / 1e6:.0f}; the lab's steps waited at worst {max(map(int, starved), default='under 25')} ms",
)
