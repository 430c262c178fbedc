"""A swarm's disks are full when the operator runs `new-history`. "Full disks refuse mail, evict nothing and serve reads" (C20).

--control: no `new-history`.
"""

import own_mounts  # noqa: F401

import time

from local_network import CONTROL, Worker, each, need, verdict, within

from rig import found, noise, op

_, _, members = found(disk="300m")
sender, readers = Worker(), each(lambda _: Worker(), range(4))
need(all(sender.send(reader.address, "saved") for reader in readers), "a text was not saved")
for member in members[:3]:
    member.fill_disk()
need(within(40, lambda: not sender.send(readers[0].address, noise(3000), 3)), "mail was never refused")
if not CONTROL:
    op("network", "new-history", "--yes")
time.sleep(15)
got = each(lambda reader: "saved" in reader.fetch(), readers)
op("network", "status")
verdict(all(got), f"{sum(got)} of 4 readers got their saved text")
