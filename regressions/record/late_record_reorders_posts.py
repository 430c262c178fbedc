"""A newcomer gets a group's backlog in the swarm's order, also when two commands are connected on their home and one of
them gets its answers later than the other. No node fails. Promises: G1, G5, B2, C6, W11, W3.
Control: only one command runs."""

import json
import subprocess
import time

from local_network import CONTROL, ROOT, Worker, each, need, spawn, up, verdict, within
from slow_link import SlowLink

COUNT, NEWCOMERS = 300, 3
up()
admin = Worker()
admin("group", "create", "team", "--wait").must()
written = [f"{number} {'x' * 3000}" for number in range(COUNT)]
for text in written:
    admin("send", "team", text, "--no-compress", "--timeout", 0).must()
admin("sync").must()
links = [SlowLink(delay=0.05, bytes_per_second=150_000), SlowLink(delay=0.5, bytes_per_second=150_000)][
    : 1 if CONTROL else 2
]

wrong = 0
for number in range(NEWCOMERS):
    newcomer, output = Worker(), ROOT / f"printed{number}"
    newcomer("contact", "add", "admin", admin.address).must()
    followers = []
    for link in links:
        streams = {"stdout": output.open("a"), "stderr": subprocess.DEVNULL, "env": link.env}
        followers.append(spawn("--home", newcomer.home, "--json", "fetch", "--follow", **streams))
        time.sleep(4)
    admin("group", "add", "team", newcomer.address, "--wait").must()
    need(within(60, lambda: output.read_text().count("\n") >= COUNT), "the posts did not all arrive")
    each(lambda follower: (follower.terminate(), follower.wait()), followers)
    printed = [json.loads(line) for line in output.read_text().splitlines()]
    need(sorted(line["text"] for line in printed) == sorted(written), "the newcomer was not shown each post once")
    as_printed = [written.index(line["text"]) for line in printed]
    by_row = [written.index(line["text"]) for line in sorted(printed, key=lambda line: line["row"])]
    if as_printed != sorted(as_printed) or by_row != sorted(by_row):
        wrong += 1
        jumps = [
            ", ".join(f"{a} then {b}" for a, b in zip(order, order[1:], strict=False) if b != a + 1)
            for order in (as_printed, by_row)
        ]
        print(f"printed: {jumps[0]}; by row: {jumps[1]}")
verdict(not wrong, f"{wrong} of {NEWCOMERS} newcomers had the posts out of order")
