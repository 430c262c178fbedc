"""The operator raises the retention past the disks' room with `--yes`, as the runbook allows if room will come. It does not,
so they go back to 14 days. Raising it again past the room must exit with 3 and change nothing (QU6). The disks have never
held that much. Control: the first raise and the way back are left out."""

import own_mounts  # noqa: F401

from local_network import CONTROL, Worker, need, run, verdict, within
from rig import found, random_file

MAIL = 20_000_000
# Room for about ten times the mail, or 140 days of it.
_, _, members = found(disk="200m")
Worker()("send", Worker().address, "--file", random_file(MAIL), "--wait", "--timeout", "3m").must()


def is_reported() -> bool:
    nodes = run("node", "list", "--json").must().lines("node")
    return sum((node["stored_bytes"] or 0) >= MAIL for node in nodes) == len(members)


need(within(90, is_reported), "the members never reported the file")
need(run("network", "set", "--retention", "300d").code == 3, "300 days fit")
if not CONTROL:
    run("network", "set", "--retention", "300d", "--yes").must()
    run("network", "set", "--retention", "14d", "--yes").must()
again = run("network", "set", "--retention", "250d")
days = int(run("network", "set", "--json").must().lines("settings")[0]["retention_seconds"]) // 86400
verdict(
    again.code == 3 and days == 14,
    f"250 days do not fit; the command exits with {again.code}, says {again.err[:80]!r}, and leaves {days} days",
)
