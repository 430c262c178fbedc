"""Expired mail leaves a member's disk within twice the retention, also when that disk is full. Promises: C5, C20.
Control: the disk has room."""

import own_mounts  # noqa: F401

from local_network import CONTROL, Worker, need, verdict, within
from rig import found, random_file

_, _, members = found(disk="120m", settings=("--retention", "20s"))


def held(member):
    return sum(path.stat().st_size for path in member.data.glob("groups/*/*.segment"))


Worker()("send", Worker().address, "--file", random_file(7_000_000), "--wait").must()
need(within(5, lambda: held(members[0]) > 7_000_000), "the member never got the file")
if not CONTROL:
    members[0].fill_disk()
need(within(90, lambda: all(held(member) < 1_000_000 for member in members[1:])), "the file never expired")
within(80, lambda: held(members[0]) < 1_000_000)
verdict(held(members[0]) < 1_000_000, f"after it left the other members, this one's logs hold {held(members[0])} bytes")
