"""A swarm takes a photo while four of its five members have plenty of room, whatever another program writes to the fifth's
disk. Promises: C14, C20. Control: that program fills the disk further, past the node's reserve."""

import own_mounts  # noqa: F401

import os

from fleet import numbers, run, say
from local_network import CONTROL, Worker, need, verdict
from small_disks import found_on, free, send_file


def leader():
    shard = max(run("swarm", "show", "swarm1", "--json").must().lines("shard"), key=lambda shard: shard["bytes"])
    return next((machine for machine in storage if names[machine.name] == f"n{shard['leader']}"), None)


storage, names = found_on("400m"), numbers()
sender, reader = Worker(), Worker()
for _ in range(4):
    send_file(sender, reader, 10 << 20).must()
run("network", "status")
short = leader()
need(short, "the reader's shard has no leader")
with open(short.folder / "data" / "other-program", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, free(short) - (40 if CONTROL else 120) << 20)
sent = send_file(sender, reader, 2 << 20, 40)
say(sent.err)
need(sent.code == 0 or "disks are full" in sent.out + sent.err, f"the send exits {sent.code} for another reason")
verdict(sent.code == 0, f"a send of 2 MiB exits {sent.code}, with {[free(machine) for machine in storage]} MiB free")
