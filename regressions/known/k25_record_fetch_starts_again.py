"""An admin of 2,000 who restores from the phrase gets the group over a link that breaks after every 200 kB. Promises: L6, G6.
Control: the link does not break."""

import shutil
import time

from local_network import CONTROL, Worker, each, up, verdict
from rig import Link, run


def address(_):
    worker = Worker()
    shutil.rmtree(worker.home)
    return worker.address


up()
admin, member = Worker(), Worker()
admin("group", "create", "team", member.address, *each(address, range(2_000), 4), "--wait", "--timeout", 120).must()
admin("sync").must()
device, link = admin.restored(), Link(cut_after=float("inf") if CONTROL else 200_000, rate=250_000)


def has_group():
    return any(line["group"]["member_count"] == 2_002 for line in device("group", "list").must().lines("group"))


began = time.monotonic()
for _ in range(8):
    syncing = run("--home", device.home, "sync", "--timeout", 10, env=link.env)
    if has_group() or time.monotonic() - began > 60:
        break
verdict(
    has_group(),
    f"has the group: {has_group()}, after {link.cuts} cuts, {link.brought} bytes and {time.monotonic() - began:.0f} s; sync exited {syncing.code}",
)
