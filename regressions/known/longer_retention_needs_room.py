"""A longer retention is refused if the disks have no room for it, also when it comes in two steps. One that fits
needs no --yes, and nor does undoing a shorter one. Control: the disks are large, and both steps are taken."""

import json

import own_mounts  # noqa: F401

from local_network import CONTROL, Worker, need, run, verdict, within
from rig import found, random_file

MAIL = 20_000_000
# Room for about ten times the mail, or 140 days of it.
_, _, members = found(disk="2000m" if CONTROL else "200m")
Worker()("send", Worker().address, "--file", random_file(MAIL), "--wait", "--timeout", "5m").must()


def retention() -> int:
    return int(run("network", "set", "--json").must().lines("settings")[0]["retention_seconds"]) // 86400


def is_reported() -> bool:
    nodes = run("node", "list", "--json").must().lines("node")
    return sum((node["stored_bytes"] or 0) >= MAIL for node in nodes) == len(members)


need(within(120, is_reported), "the members never reported the file")
first = run("network", "set", "--retention", "100d", "--json")
said = [line for line in map(json.loads, first.err.splitlines()) if line["type"] == "room"]
if first.code != 0 or [line["has_room"] for line in said] != [True]:
    verdict(False, f"100 days fit, but the command exited with {first.code} and said {first.err!r}")

# Only twice the present retention, but the disks still hold the mail of 14 days.
second = run("network", "set", "--retention", "200d")
if CONTROL:
    verdict(second.code == 0 and retention() == 200, second.err)
if second.code != 3 or "no room" not in second.err or retention() != 100:
    verdict(False, f"200 days do not fit, but the command exited with {second.code} and said {second.err!r}")
run("network", "set", "--retention", "200d", "--yes").must()
need(retention() == 200, "--yes did not go ahead")

run("network", "set", "--retention", "1h", "--yes").must()
back = run("network", "set", "--retention", "14d")
verdict(back.code == 0, f"undoing a shorter retention exited with {back.code} and said {back.err!r}")
