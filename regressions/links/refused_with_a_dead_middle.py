"""B4, C13: with three of five members dead a send is refused (exit 3), also while one middle is dead too.

The control leaves the middle running. $DEAD is how many members die.
"""

import collections
import os
import time

from local_network import CONTROL, NET, Node, Worker, each, need, run, up, verdict

up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
for node in nodes:
    node.start()
run("network", "status", "--wait", "60s").must()
listed = {line["address"]: line for line in run("node", "list", "--json").must().lines("node")}
members = [node for node in nodes if node.card["role"] == "storage"]
middles = [node for node in nodes if "middle" in listed[node.card["address"]].values()]
need(len(middles) > 1, f"too few middles: {listed}")
bob, *senders = each(lambda _: Worker(), range(13), 4)
need(all(each(lambda sender: sender.send(bob.address, "hello", 30), senders, 4)), "no mail at first")
for node in members[: int(os.environ.get("DEAD", 3))] + ([] if CONTROL else middles[:1]):
    node.stop()
time.sleep(8)
results = each(lambda sender: sender("send", bob.address, "two", "--wait", "--timeout", 12), senders)
codes = collections.Counter(result.code for result in results)
print({result.code: (result.out + result.err)[-400:] for result in results})
verdict(set(codes) == {3}, f"{len(middles)} middles; exit codes of {len(senders)} sends: {dict(codes)}")
