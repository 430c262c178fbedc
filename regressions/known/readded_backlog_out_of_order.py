"""N903: a member whose catch-up was cut short, and who was then removed and added again, has a group's posts in the swarm's order.
No node fails. Promises: G1, C6, W11. Control: the member is not removed.

"""

import subprocess
import time

from local_network import CONTROL, Worker, need, up, verdict
from rig import Link, spawn

up()
admin, member = Worker(), Worker()
member("contact", "add", "admin", admin.address).must()
admin("group", "create", "crew", member.address, "--wait").must()
member("fetch").must()
written = [f"step {number} {'x' * 2000}" for number in range(200)]
for text in written:
    admin("send", "crew", text, "--no-compress", "--timeout", 0).must()
admin("sync").must()
link = Link(rate=30_000)
visit = spawn("--home", member.home, "sync", env=link.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(4)
visit.terminate(), visit.wait()
need(0 < len(member("history", "crew", "--limit", 999).lines("message")) < 150, "the catch-up was not cut short")
if not CONTROL:
    admin("group", "remove", "crew", member.address, "--wait").must()
    member("sync")
    admin("group", "add", "crew", member.address, "--wait").must()
lines = sum((member("fetch").must().lines("message") for _ in range(2)), [])
by_row = [written.index(line["text"]) for line in sorted(lines, key=lambda line: line["row"])]
jumps = [f"{a} then {b}" for a, b in zip([-1, *by_row], by_row, strict=False) if b != a + 1]
verdict(by_row == list(range(len(written))), f"{len(by_row)} posts were printed; jumps by row: {jumps}")
