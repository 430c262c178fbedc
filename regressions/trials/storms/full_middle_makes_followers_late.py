"""A connected follower has each text within five seconds however many others are waking, also when the middles' uplinks are what is
short. 500 workers wake, and each reads about 100 kB of small teams' posts, so no mailbox is hot. Each of the two middles has 12 Mbit/s.
The lab's checker judges 30 followers, and a real `fetch --follow` is sent a text of 6 kB every 2 s. Promises: L1, B8.
Control: each middle has 1,000 Mbit/s."""

from crowd_kit import Follower, Lab, own_network

own_network()

import base64
import os
import re
import time

from local_network import CONTROL, Worker, need

SECONDS, ALLOWED = 45, 6
lab = Lab(f"""
name = "full-middle"
warmup = "6s"
duration = "{SECONDS}s"
[fleet]
nodes = 9
directory_nodes = 3
rtt = "20ms..60ms"
[[workers]]
name = "online"
count = 30
link = "mobile"
sends_per_second = 5
[[workers]]
name = "waking"
count = 500
link = "mobile"
receive = "poll:300s"
wake_at = "3s"
popularity = 0.001
[[groups]]
count = 20
members = 26
backlog = 25
bytes = "3000..5000"
""")
sender, follower, saved = Worker(), Follower(lab), {}


def send() -> None:
    text = base64.b64encode(os.urandom(4500)).decode()
    if sender.send(follower.worker.address, text, timeout=30):
        saved[text] = time.monotonic()


# The follower has been connected for some time, and has had some mail.
for _ in range(6):
    send()
lab.wait_until(-2)
lab.limit_uplinks(lab.nodes("middle"), 1000 if CONTROL else 12)
need(lab.now() < 3, "the uplinks were limited only after the crowd had woken")
while lab.now() < SECONDS - 15:
    send()
    time.sleep(2)
lab.wait_until(SECONDS)
sent = sum(lab.uplink_bytes())
lab.lift_limits()
need(lab.report(150), "the lab gave no report")
report = "\n".join(lab.said)
print(report)
need(all(text in follower.printed for text in saved), "the real follower never got all its texts")
waits = [follower.printed[text] - at for text, at in saved.items()]
late = re.findall(r"reached the follower \S+ ([\d.]+) s after", report)
catch_up = re.search(r"^waking .*?^  catch_up +\d+ +(\S+) +(\S+)", report, re.M | re.S).groups()
lab.verdict(
    not late and max(waits) <= ALLOWED,
    f"the real follower waited up to {max(waits):.1f} s, and over {ALLOWED} s for {sum(it > ALLOWED for it in waits)} of {len(waits)} "
    f"texts; the checker {'has' if late else 'has no'} late texts of under 400 bytes; the middles sent {sent / 1e6:.0f} MB for 52 MB of posts; "
    f"catch-up took {float(catch_up[0]):.0f} s at the median and {float(catch_up[1]):.0f} s at p99",
)
