"""A connected follower has each new text within five seconds while it and others download a backlog. 300 followers on links of
256 kbit/s share one read guard, since the other is down, and each has 2.9 MB of a group's posts to read. No node is starved.
Promises: L1, AP2. Control: the backlog is 1.3 MB, which still keeps every link full to the end."""

from crowd_kit import Lab
from local_network import CONTROL, need

ROUND_TRIP, SECONDS = 0.06, 35
ALLOWED = 5 + 8 * ROUND_TRIP

lab = Lab(f"""
name = "full-guard"
warmup = "3s"
duration = "{SECONDS + 15}s"
[fleet]
nodes = 9
directory_nodes = 3
rtt = "20ms..60ms"
[[workers]]
name = "writing"
count = 6
receive = "none"
sends_per_second = 80
popularity = 0.001
[[workers]]
name = "following"
count = 300
link = {{ rtt = "{ROUND_TRIP * 1000:.0f}ms", up_kbit = 256, down_kbit = 256 }}
wake_at = "1s"
[[groups]]
members = 306
backlog = {200 if CONTROL else 450}
bytes = "6000..7000"
[[faults]]
at = "0s"
action = "kill"
target = "guards"
for = "{SECONDS + 15}s"
""")
lab.wait_until(1)
guard, held = [name for name in lab.nodes("read") if lab.is_running(name)], 0
need(len(guard) == 1, "one read guard did not stop")
while lab.now() < SECONDS:
    held = max(held, lab.total(guard, "guard_queued_bytes"))
    lab.wait_until(lab.now() + 1)
thrown_out = lab.total(guard, "worker_links_turned_away_total")
# The lab would take minutes to drain these backlogs, so its history is read as it stands.
lab.wait_until(SECONDS + 15)
history, since, shown = lab.history(), {}, {}
for line in history:
    if line["op"] == "fetch" and line["result"] == "ok" and not line["more"]:
        since.setdefault(line["mailbox"], line["end"])
    if line["op"] in ("show", "deliver"):
        shown.setdefault((line["mailbox"], line["id"]), line["end"])
texts = [it for it in history if it["op"] == "send" and it["result"] == "acked" and not it.get("backlog")]
texts = [
    it for it in texts if since.get(it["mailbox"], float("inf")) < it["end"] and (it["mailbox"], it["id"]) in shown
]
waits = [shown[it["mailbox"], it["id"]] - it["end"] for it in texts]
need(len(waits) > 1000, f"only {len(waits)} texts reached followers")
late = sum(wait > ALLOWED for wait in waits)
lab.verdict(
    not late,
    f"{late} of {len(waits)} texts took over {ALLOWED:.1f} s, and the worst {max(waits):.1f} s; the guard held "
    f"up to {held >> 20} MiB, and threw out {thrown_out} connected workers",
)
