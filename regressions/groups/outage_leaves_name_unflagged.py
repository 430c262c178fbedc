"""24 workers each give "Driver" to somebody else on a laptop, which syncs while one swarm of two is down.
If a tablet shows that the list has the change, a phone's later message must not reach the former driver. N2781.

--control: no fault.
"""

from fleet import swarms
from linked_kit import linked, settle
from local_network import CONTROL, Worker, each, need, run, verdict

(faulty, _), _ = swarms(14)
former, new = Worker(), Worker()


def prepare(_: int) -> list[Worker]:
    laptop = Worker()
    laptop("contact", "add", "Driver", former.address).must()
    devices = [laptop, linked(laptop), linked(laptop)]
    settle(*devices)
    return devices


def move(devices: list[Worker]) -> bool:
    laptop, tablet, _ = devices
    laptop("contact", "remove", "Driver").must()
    laptop("contact", "add", "Driver", new.address).must()
    for device in laptop, tablet:
        device("sync", "--timeout", 25)
    return new.address in tablet("contact", "list").out


workers = each(prepare, range(24))
for node in faulty * (not CONTROL):
    node.stop()
workers = [devices for devices, is_moved in zip(workers, each(move, workers, 24), strict=True) if is_moved]
need(workers, "no change reached a list")
for node in faulty * (not CONTROL):
    node.start()
run("network", "status", "--wait", "60s").must()
codes = each(lambda devices: devices[2]("send", "Driver", "route", "--wait", "--timeout", 20).code, workers)
verdict(not former.fetch(), f"the phones exit {codes}, and the former driver has {len(former.shown)} messages")
