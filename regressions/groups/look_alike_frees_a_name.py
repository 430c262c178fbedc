"""A name that a group gave up for a contact's look-alike goes to no other group. Promise: W24 (N65, N160).
Control: the contact's name is not like the group's."""

from local_network import CONTROL, Worker, need, up, verdict
from teams import change, sync

up()
worker, north, vendor, other = Worker(), Worker(), Worker(), Worker()
for name, person in ("north", north), ("vendor", vendor):
    worker("contact", "add", name, person.address).must()
change(north, "create", "All", worker.address)
sync(worker)
need(worker.send("All", "monday's report"), "the group never worked")
name = "Bea" if CONTROL else "AlI"
worker("contact", "add", name, other.address).must()
worker("contact", "remove", name).must()
change(vendor, "create", "All", worker.address)
sync(worker)
code = worker("send", "All", "tuesday's report", "--wait").code
verdict(not vendor.fetch(), f"`send All` exits {code}; north has {north.fetch()}, the vendor {vendor.shown}")
