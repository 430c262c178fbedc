#!/usr/bin/env python3
"""`node retire` is refused if the disks that stay lack room, so one that it grants ends and fills no disk. Promises: O8, C33.

The mail is all texts, which a member keeps twice: in its logs and in its files of heads. Three members are replaced by
nodes that have a little more room than the directory asks for. Control: the mail is as many bytes of files.
"""

import own_mounts  # noqa: F401
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, noise, op, random_file

_, _, members = found()
pairs = each(lambda _: (Worker(), Worker()), range(16))


def write(pair):
    sender, reader = pair
    if CONTROL:
        sender("send", reader.address, "file", "--file", random_file(2_500_000), "--no-compress", "--timeout", 0).must()
    for _ in range(0 if CONTROL else 300):
        sender("send", reader.address, noise(7500), "--no-compress", "--timeout", 0).must()
    sender("sync").must()


each(write, pairs, 4)


def size(node, pattern):
    return sum(path.stat().st_size for path in node.data.glob(pattern))


logs = size(members[0], "groups/*/*")
newcomers = [Machine(f"new{n}", disk=(64 << 20) + int(logs * 1.3)) for n in range(3)]
admit(*newcomers)
need(
    within(20, lambda: all(node.listed().get("state") != "away" for node in newcomers)), "the new nodes never reported"
)
time.sleep(0.5)
retired = op("node", "retire", *(member.number() for member in members[:3]), "--no-wait")
if retired.code == 3:
    verdict(True, "the retirement was refused")
is_done = within(60, lambda: not any(member.running() for member in members[:3]))
op("network", "status")
unsaved = sum(each(lambda pair: not pair[0].send(pair[1].address, "after", 10), pairs))
full = sum(node.metric("replica_disk_full") for node in newcomers)
verdict(
    is_done and not unsaved and not full,
    f"the retirement {'ended' if is_done else 'stands still'}, {full:.0f} new disks are full, {unsaved} of {len(pairs)} sends failed; one holds "
    f"{size(newcomers[0], 'groups/*/*') >> 20} MiB of logs and {size(newcomers[0], 'index/heads/*') >> 20} MiB of heads",
)
