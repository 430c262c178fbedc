"""Mail that another device dropped (or that expired) unread is reported by some command's `dropped` or `expired` notice, also if the
first connection after it is cut, or is `doctor`'s. Promise: W13. Control: the first connection is a whole `sync`."""

import os

from device_kit import Link, finish, objects, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, office = Worker(), Worker()
cut, checked = office.restored(), office.restored()
need(all(sender.send(office.address, f"order {number}") for number in range(5)), "a send was not saved")
office("sync").must(), office("drop").must()
(ROOT / "map.bin").write_bytes(os.urandom(400_000))
sender("send", office.address, "--file", ROOT / "map.bin", "--wait").must()


def reported(device: Worker, first) -> int:
    results = [first, device("sync").must(), device("fetch").must()]
    return sum(
        line["count"]
        for done in results
        for line in objects(done.err + done.out)
        if line["type"] in ("dropped", "expired")
    )


link = Link() if CONTROL else Link(allowance=100_000)
after_cut = reported(cut, finish(start(cut, "sync", "--timeout", 3, env=link.env)))
after_doctor = reported(checked, checked("sync" if CONTROL else "doctor"))
verdict(
    min(after_cut, after_doctor) >= 5,
    f"of 5 missed messages, reported after a sync that was cut: {after_cut}; after `doctor`: {after_doctor}",
)
