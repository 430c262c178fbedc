"""A numbered name that a group has had goes to no other group after that one is renamed. Promise: W24 (N160).
Control: the group is not renamed."""

from local_network import CONTROL, Worker, need, up, verdict
from teams import change, sync

up()
worker, north, south, vendor = Worker(), Worker(), Worker(), Worker()
for name, person in ("north", north), ("south", south), ("vendor", vendor):
    worker("contact", "add", name, person.address).must()
for founder in north, south:
    change(founder, "create", "team", worker.address)
    sync(worker)
need(worker.send("team-2", "monday's report") and "monday's report" in south.fetch(), "team-2 is not south's")
if not CONTROL:
    change(south, "rename", "team", "south team")
    sync(worker)
change(vendor, "create", "team", worker.address)
sync(worker)
code = worker("send", "team-2", "tuesday's report", "--wait").code
verdict(not vendor.fetch(), f"`send team-2` exits {code}; south has {south.fetch()}, the vendor {vendor.shown}")
