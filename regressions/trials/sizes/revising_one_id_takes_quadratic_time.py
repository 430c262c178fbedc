"""A correction costs about the same, however many its message has had.

`send --json-lines --revise` is how a program keeps one message up to date (docs/reference/commands.md). The measure is the CPU
time of the home's owner for 100 corrections of one ID, at the start and after 1,000. In the control, each 100 have an ID of
their own.
"""

import json
import os
import subprocess
from pathlib import Path

from local_network import CONTROL, Worker, need, spawn, up, verdict, within
from owner import owner_of

ROUNDS, TIMES_MAX = 11, 4


def seconds() -> float:
    fields = Path(f"/proc/{owner_of(gauge.home)}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


up()
gauge, reader = Worker(), Worker()
feed = spawn(
    "--home",
    gauge.home,
    "--json",
    "send",
    "--json-lines",
    "--revise",
    "--timeout",
    0,
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
need(within(20, lambda: owner_of(gauge.home)), "the home has no owner")
costs = []
for turn in range(ROUNDS):
    before, name = seconds(), f"level {turn}" if CONTROL else "level"
    for step in range(100):
        feed.stdin.write(
            json.dumps({"to": reader.address, "id": name, "text": f"The river is at {turn}.{step} m"}) + "\n"
        )
    feed.stdin.flush()
    need(all(json.loads(feed.stdout.readline())["type"] == "queued" for _ in range(100)), "a line was not queued")
    costs.append(seconds() - before)
verdict(
    costs[-1] < TIMES_MAX * costs[0],
    f"the first 100 corrections take {costs[0]:.2f} s of CPU, and the last 100 {costs[-1]:.2f} s",
)
