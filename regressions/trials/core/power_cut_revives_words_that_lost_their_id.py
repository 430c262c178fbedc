#!/usr/bin/env python3
"""Of two messages under one `--id`, only the one that was saved is shown, though a power cut came between them.

A swarm of six loses power while only its leader has the first, which was never saved. Five come back, and the sender's other
device saves other words under the ID. The first device is told that its own were not sent. Then the sixth comes back.
Nothing was lost, and no loss is declared.

Promises: C11 and C13. Control: the members' processes are killed, and their machines keep their power.
"""

from fault_kit import found

import signal
import subprocess
import time

import rig
from local_network import CONTROL, Worker, need, run, swarm_name, verdict, within
from owner import crash

_, _, members = found(storage=6, relays=6)
first, reader = Worker(), Worker()
second = first.restored()
first("send", reader.address, "--file", rig.random_file(200_000), "--wait").must()
shard = max(members[0].data.glob("groups/*"), key=lambda folder: sum(it.stat().st_size for it in folder.iterdir())).name
need(second.send(reader.address, "hello"), "the second device could not send")


def entries(member):
    return sum(path.parent.name == shard for _, path, _ in member.entries())


shards = run("swarm", "show", swarm_name(), "--json").must().lines("shard")
number = next(line["leader"] for line in shards if str(line["shard"]) == shard)
leader = next(member for member in members if member.listed()["node"] == number)
others = [member for member in members if member is not leader]
follower = rig.spawn("--home", first.home, "fetch", "--follow", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
need(first.send(reader.address, "warm"), "the first device could not send")
before = entries(leader)
for member in others:
    member.tell(signal.SIGSTOP)
code = first("send", reader.address, "Go north", "--id", "order-7", "--wait", "--timeout", 2).code
need(code == 4 and entries(leader) > before, f"the leader did not log the words (exit {code})")
crash(first.home, follower.pid)
for member in members:
    member.stop(signal.SIGKILL)
    if not CONTROL:
        member.reboot()
for member in others:
    member.start()
need(
    within(
        40, lambda: second("send", reader.address, "Go south", "--id", "order-7", "--wait", "--timeout", 5).code == 0
    ),
    "the second words were not saved",
)
told = run("--home", first.home, "sync", "--timeout", 10)
need(told.code == 1, f"the first device was not told that its words have failed (exit {told.code})")
leader.start()
run("network", "status", "--wait", "40s").must()
time.sleep(8)
orders = [text for text in reader.fetch() if text.startswith("Go ")]
need("Go south" in orders, f"the saved words were not shown: {orders}")
verdict(
    orders == ["Go south"],
    f"the reader was shown {orders}, and the device that wrote 'Go north' was told: {told.err.splitlines()[-1]}",
)
