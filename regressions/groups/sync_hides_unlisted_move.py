"""16 workers each give "Driver" to somebody else on a laptop, which syncs while one swarm of two is down.
If that exits with 0, a phone's later message must not reach the former driver. N2902.

--control: no fault.
"""

from fleet import swarms
from linked_kit import linked, settle
from local_network import CONTROL, Worker, each, run, verdict

(faulty, _), _ = swarms(14)
former, new = Worker(), Worker()


def prepare(_: int) -> list[Worker]:
    laptop = Worker()
    laptop("contact", "add", "Driver", former.address).must()
    devices = [laptop, linked(laptop)]
    settle(*devices)
    laptop("contact", "remove", "Driver").must()
    laptop("contact", "add", "Driver", new.address).must()
    return devices


workers = each(prepare, range(16), 16)
for node in faulty * (not CONTROL):
    node.stop()
codes = each(lambda devices: devices[0]("sync", "--timeout", 25).code, workers, 16)
for node in faulty * (not CONTROL):
    node.start()
run("network", "status", "--wait", "60s").must()
phones = [phone for (_, phone), code in zip(workers, codes, strict=True) if code == 0]
each(lambda phone: phone("send", "Driver", "route", "--wait", "--timeout", 20), phones)
verdict(not former.fetch(), f"the laptops exit {codes}, and the former driver has {len(former.shown)} messages")
