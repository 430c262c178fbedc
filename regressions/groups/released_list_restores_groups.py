"""A list that only the last release wrote brings back the groups, and their names. Promise: W26.
Control: this release wrote it."""

from local_network import CONTROL, Worker, up, verdict
from releases import up_old, upgrade
from teams import change, sync

up() if CONTROL else up_old()
worker, jonas = Worker(), Worker()
worker("contact", "add", "Jonas", jonas.address).must()
change(jonas, "create", "team", worker.address)
sync(worker)
change(worker, "create", "team")
sync(worker)
worker("drop").must()
upgrade()
device = worker.restored()
sync(device)
device.send("team", "not for Jonas")
device.send("team-2", "for Jonas")
found = len(device("group", "list").must().lines("group")), jonas.fetch()
verdict(found == (2, ["for Jonas"]), f"the groups found, and what Jonas read: {found}")
