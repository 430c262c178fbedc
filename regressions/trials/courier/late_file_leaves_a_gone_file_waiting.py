"""A late file either gives an expired attachment, or leaves it lost. It is not said to wait in the swarm.

Promise: CO5, and "A late file gives you its mail even if that has since expired" (docs/reference/courier.md).
A worker in low-data mode has been told that an attachment has expired. A late file has all of it. Control: low-data mode is
turned off before the file is opened.
"""

import time

from camp import carry, noise, pack, take
from local_network import CONTROL, Worker, need, run, up, verdict, within

RETENTION = 15


def state() -> str:
    worker.fetch()
    return worker("history", "office").must().lines("message")[0]["file"]["state"]


up()
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
office, worker = Worker(), Worker()
worker("contact", "add", "office", office.address).must()
worker("sync").must()
worker("low-data", "on").must()
office("send", worker.address, "The map", "--file", noise("map.bin", 200_000), "--wait").must()
[late] = carry(office, pack(worker, "--size", 2))
need(state() == "waiting", "the attachment was not held")
need(within(120, lambda: state() == "lost"), "the attachment never expired")
if CONTROL:
    worker("low-data", "off").must()
take(worker, late)
need(office.send(worker.address, "Later mail"), "the later mail was not saved")
worker.fetch()
time.sleep(RETENTION + 5)
last, warning = state(), worker("fetch").err.strip()
saving = worker("save", 1, "--timeout", 5)
verdict(
    last != "waiting", f"a retention later the file is {last!r}; `fetch` warns {warning!r}; `save` exits {saving.code}"
)
