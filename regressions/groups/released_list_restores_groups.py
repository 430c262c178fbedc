"""A list that only an earlier release wrote brings back the groups, and 0.4.0's their names too. Promise: W26.
Control: this release wrote it."""

import os

import local_network
from local_network import CONTROL, PROGRAM, Worker, need, up, verdict
from teams import change, sync

up()
wrong = []
for release in "0_2", "0_3", "0_4":
    need(os.environ.get(f"SWARMPOST_{release}"), f"$SWARMPOST_{release} is not set")
    local_network.PROGRAM = PROGRAM if CONTROL else os.environ[f"SWARMPOST_{release}"]
    worker, jonas = Worker(), Worker()
    worker("contact", "add", "Jonas", jonas.address).must()
    change(jonas, "create", "team", worker.address)
    sync(worker)
    change(worker, "create", "team")
    sync(worker)
    worker("drop").must()
    local_network.PROGRAM = PROGRAM
    device = worker.restored()
    sync(device)
    device.send("team", "not for Jonas")
    device.send("team-2", "for Jonas")
    found = len(device("group", "list").must().lines("group")), jonas.fetch()
    if found != (2, ["for Jonas"] * (CONTROL or release == "0_4")):
        wrong.append((release, found))
verdict(not wrong, f"the groups found, and what Jonas read: {wrong}")
