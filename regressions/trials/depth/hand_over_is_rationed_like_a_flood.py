#!/usr/bin/env python3
"""A member that returns after `accept-loss` hands over all saved mail, to disks that are sized as the guide says.

The guide gives a node that holds 27 GB a disk of 42 GB. Here 64 readers have 320 MB waiting, and each disk has 500 MB besides the
64 MB that a node keeps free. The disks are larger while the mail is first sent, which stands for its coming over two weeks.
The sender never returns. Another worker writes short texts meanwhile, as somebody always does.

Promises: M5 and QU5, and B2. Control: the same loss and hand-over, with disks that are left large.
"""

from fault_kit import Machine, found

import json
import signal
import subprocess
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import admit, random_file, run, say

DISK = "1200m" if CONTROL else "540m"
_, _, members = found(relays=6, disk="1200m")
survivor, *burnt = members
sender, other, *readers = each(lambda _: Worker(), range(66))
file = str(random_file(5_000_000))
lines = [{"to": reader.address, "text": "the survey", "file": file} for reader in readers]
sender(
    "send", "--json-lines", "--wait", "--timeout", 120, stdin="".join(json.dumps(line) + "\n" for line in lines)
).must()
need(
    within(20, lambda: survivor.metrics().get("member_applied_bytes_total", 0) > 64 * 5_000_000),
    "the survivor lacks mail",
)
number = survivor.number()
for member in members:
    member.stop(signal.SIGKILL)
    member.reboot()
    need(subprocess.run(["mount", "-o", f"remount,size={DISK}", member.data]).returncode == 0, "the disk kept its size")
for member in burnt:
    member.wipe()
    member.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "the survivor was not declared lost")
admit(newcomer := Machine("t1", disk=DISK))
need(within(60, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
need(within(60, lambda: run("check").code == 0), "the swarm did not go on")

survivor.start()
began, progress = time.monotonic(), {}


def marked():
    return len(list(survivor.data.glob("set-aside/*/handed-over")))


def has_ended():
    """It has, if every log is marked or the swarm has not had another 5 MB for 30 s."""
    texts = "".join(json.dumps({"to": reader.address, "text": "hello"}) + "\n" for reader in readers[::2])
    other("send", "--json-lines", stdin=texts)
    since = progress.setdefault(newcomer.metrics().get("member_applied_bytes_total", 0) // 5e6, time.monotonic())
    return marked() == 12 or time.monotonic() - since > 30


within(120, has_ended)
waited = time.monotonic() - began
free = min(member.metrics().get("data_free_bytes", 0) for member in [*burnt, newcomer])
say(run("network", "status").out)
served = sum(each(lambda reader: "the survey" in reader.fetch(20) or "the survey" in reader.fetch(20), readers))
verdict(
    served == len(readers),
    f"{waited:.0f} s after the survivor returned, {served} of {len(readers)} readers have their saved mail and {marked()} of 12 logs "
    f"are handed over; it has offered {survivor.metrics().get('member_items_handed_over_total', 0):.0f} items, and each disk has "
    f"{free / 1e6:.0f} MB free",
)
