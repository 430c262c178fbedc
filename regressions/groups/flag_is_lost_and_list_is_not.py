"""16 workers each give three names to somebody else on a laptop. Every node is then restored, and nobody declares it.
One swarm's backup is from before the change, and the other's from after.
If a tablet shows that the list has the change, a phone's message must not reach a name's former owner. N2900.

--control: both backups are from after.
"""

import shutil

from fleet import swarms
from linked_kit import linked, settle
from images import copy_image
from local_network import CONTROL, ROOT, Node, Worker, each, need, run, verdict

(earlier, later), others = swarms(14)
names = {name: (Worker(), Worker()) for name in ("Driver", "Doctor", "Cook")}


def prepare(_: int) -> list[Worker]:
    laptop = Worker()
    for name, (former, _new) in names.items():
        laptop("contact", "add", name, former.address).must()
    devices = [laptop, linked(laptop), linked(laptop)]
    settle(*devices)
    return devices


def move(devices: list[Worker]) -> None:
    for name, (_, new) in names.items():
        devices[0]("contact", "remove", name).must()
        devices[0]("contact", "add", name, new.address).must()
    devices[0]("sync").must()


def back_up(nodes: list[Node]) -> None:
    for node in nodes:
        node.stop()
    for node in nodes:
        copy_image(node.folder / "data", ROOT / "backup" / node.folder.name)
        node.start()
    run("network", "status", "--wait", "60s").must()


def send(devices: list[Worker]) -> list[int]:
    _, tablet, phone = devices
    tablet("sync", "--timeout", 60).must()
    if names["Cook"][1].address not in tablet("contact", "list").out:
        return []
    return [phone("send", name, "route", "--wait", "--timeout", 30).code for name in names]


workers = each(prepare, range(16), 16)
earlier += [node for node in others if node.card["role"] == "directory"]
back_up([] if CONTROL else earlier)
each(move, workers, 16)
back_up(later + earlier * CONTROL)
for node in earlier + later:
    node.stop()
for node in earlier + later:
    shutil.rmtree(node.runtime)
    shutil.rmtree(node.folder / "data")
    copy_image(ROOT / "backup" / node.folder.name, node.folder / "data")
    node.start()
run("network", "status", "--wait", "30s")
codes = [code for codes in each(send, workers, 16) for code in codes]
need(codes, "no list has the change")
astray = sum(len(former.fetch()) for former, _ in names.values())
verdict(not astray, f"the phones exit {codes}, and former owners have {astray} messages")
