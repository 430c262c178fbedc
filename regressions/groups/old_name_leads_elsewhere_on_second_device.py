"""A name that the worker has used for a group goes to no other group on their second device. Promise: W24 (N420).

The phone is away while North's group is called `clinic`, is renamed, and a vendor makes a `clinic`. The laptop syncs throughout.
By default North's group had another name first. With --expired it was `clinic` from the start, and its invitation has expired.
Control: the phone syncs once while North's group is called `clinic`."""

import sys
import time

from local_network import CONTROL, Worker, need, run, up, verdict
from teams import change, sync

EXPIRED = "--expired" in sys.argv
up()
if EXPIRED:
    run("network", "set", "--retention", "20s", "--yes").must()
laptop, north, vendor = Worker(), Worker(), Worker()
phone = laptop.restored()
for device in laptop, phone:
    for name, person in ("north", north), ("vendor", vendor):
        device("contact", "add", name, person.address).must()
change(north, "create", "base", laptop.address)
sync(laptop, phone)
change(north, "create", "clinic" if EXPIRED else "project", laptop.address)
if not EXPIRED:
    sync(laptop, phone)
    change(north, "rename", "project", "clinic")
sync(laptop, *[phone] * CONTROL)
need(laptop.send("clinic", "monday's patients") and "monday's patients" in north.fetch(), "clinic is not North's")
change(north, "rename", "clinic", "north clinic")
sync(laptop)
time.sleep(40 * EXPIRED)
change(vendor, "create", "clinic", laptop.address)
sync(laptop, phone, laptop, phone)
names = [sorted(line["name"] for line in device("group", "list").lines("group")) for device in (laptop, phone)]
code = phone("send", "clinic", "tuesday's patients", "--wait").code
verdict(
    not vendor.fetch(),
    f"laptop and phone list {names}; the phone's `send clinic` exits {code}; the vendor has {vendor.shown}",
)
