#!/usr/bin/env python3
"""A network grows from one swarm to two. Its directory nodes are restored from backups when most of the move is done.

No shard that has already reached the new hosts may be copied back to the old ones.

Promises: O14, and docs/operator/recovery.md: "Swarms that kept running need nothing more". Control: the directory nodes only restart.
"""

from growth_kit import found, join, machines, swarms

import signal

from local_network import CONTROL, need, run, verdict, within

directory, _, old = found(expect=240)
new = join(machines("s", "storage", range(6, 11)))


def held(member):
    return {path.parent.name for path in member.data.glob("groups/*/*.segment")}


need(within(60, lambda: len(held(new[0])) > 10), "no shard moved")
for node in directory:
    node.stop()
    node.back_up()
    node.start()
    run("node", "ready", "--host", node.name, "--wait", "20s")
need(within(120, lambda: len(held(new[0])) > 170), "the move stalled")
for node in directory:
    node.stop(signal.SIGKILL) if CONTROL else node.restore()
arrived = held(new[0]) - held(old[0])
need(len(arrived) < 230, "the move was over too soon")
for node in directory:
    node.start()


def is_settled():
    return (status := run("network", "status")).code == 0 and "moving" not in status.out


need(
    within(60, lambda: "moving" in run("network", "status").out) and within(240, is_settled),
    "the network never settled",
)
back = arrived & held(old[0])
verdict(
    not back,
    f"{len(arrived)} of the 240 shards due had reached the new hosts, and {len(back)} of them were copied back; "
    f"the swarms' members are now {[one['members'] for one in swarms()]}",
)
