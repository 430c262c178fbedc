"""A crowd whose mail is more than the middles' uplinks carry in a few seconds waits, and is then served. 500 workers wake, and read 52 MB
of small teams' posts, so no mailbox is hot. The two middles have 12 Mbit/s each, which carries that in under half a minute. A real `fetch`
of 150 kB begins 17 s later. It is wrong if half of the crowd still lacks its mail after 70 s. Promises: B8, B9, L2, C25.
Control: the same crowd wakes in ten batches, 3.5 s apart, behind the same uplinks."""

from crowd_kit import Lab, own_network

own_network()

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_network import CONTROL, Worker, each, need

WAKE_AT, SECONDS, MBIT = 3, 73, float(os.environ.get("UPLINK_MBIT", 12))
crowd = "".join(
    f"""
[[workers]]
name = "waking{batch}"
count = 50
link = "mobile"
receive = "poll:300s"
wake_at = "{WAKE_AT + CONTROL * 3.5 * batch}s"
popularity = 0.001
"""
    for batch in range(10)
)
lab = Lab(f"""
name = "full-middles"
warmup = "6s"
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
{crowd}
[[groups]]
count = 20
members = 26
backlog = 25
bytes = "3000..5000"
""")
sender, reader = Worker(), Worker()
texts = [base64.b64encode(os.urandom(4500)).decode() for _ in range(30)]
need(all(each(lambda text: sender.send(reader.address, text), texts)), "a text was not saved")


def fetch() -> str:
    began, done = time.monotonic(), reader("fetch")
    return f"exited {done.code} after {time.monotonic() - began:.0f} s with {len(done.lines('message'))} of {len(texts)} texts"


lab.wait_until(-2)
lab.limit_uplinks(lab.nodes("middle"), MBIT)
need(lab.now() < WAKE_AT, "the uplinks were limited only after the crowd had woken")
lab.wait_until(20)
fetching, sent_early = ThreadPoolExecutor().submit(fetch), sum(lab.uplink_bytes())
lab.wait_until(SECONDS)
sent, real = sum(lab.uplink_bytes()), fetching.result() if fetching.done() else "was still running"
lab.lift_limits()
need(lab.report(120), "the lab gave no report")
history = lab.history()
posts = {it["id"]: it["bytes"] for it in history if it["op"] == "send" and it.get("backlog")}
wakers = {it["client"] for it in history if it["op"] == "worker" and it["class"] != "online"}
got = [
    (it["end"] - lab.history_zero, it["client"], posts[it["id"]])
    for it in history
    if it["op"] == "deliver" and it["client"] in wakers and it["id"] in posts
]
readers, lacking = {client for _, client, _ in got}, {client for at, client, _ in got if at > SECONDS}
delivered_late = sum(size for at, _, size in got if 20 < at <= SECONDS)
lab.verdict(
    len(lacking) < len(readers) / 2,
    f"{len(lacking)} of {len(readers)} readers still lacked mail after {SECONDS - WAKE_AT} s; the middles had sent {sent / 1e6:.0f} MB for "
    f"{sum(size for *_, size in got) / 1e6:.0f} MB of posts; from 17 s on they sent {(sent - sent_early) / 1e6:.0f} MB, and "
    f"{delivered_late / 1e6:.1f} MB were delivered; the real fetch {real}; the lab said {next(it for it in lab.said if it.startswith('full-middles:'))[14:]}",
)
