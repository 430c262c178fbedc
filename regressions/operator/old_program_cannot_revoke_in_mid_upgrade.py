"""Until the directory is upgraded, changes are made with the old program, as the changelog says. They work although an upgraded
node leads, and they stay. Promises: R8, O21, O29, O34. Control: they are made before the first node is upgraded."""

import os

from fleet import found, numbers, op, run, settle
from local_network import CONTROL, PROGRAM, ROOT, need, verdict, within

OLD = os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build")
(*first, last), (seized, *relays), storage = found(relays=9, program=OLD)
number = numbers(OLD)
op("network", "monitor-key", ROOT / "leaked", program=OLD).must()


def upgrade(machines):
    for machine in machines:
        machine.stop()
        machine.start(PROGRAM)
        op("node", "ready", "--host", machine.name, "--wait", "40s").must()


def change():
    commands = (
        ("network", "pass", "rotate"),
        ("network", "pass", "revoke", 1),
        ("network", "set", "--replace-after", "2h", "--dns-name", "localhost:1"),
        ("network", "monitor-key", ROOT / "monitor"),
        ("node", "evict", "--host", seized.name, "--yes"),
        ("network", "replace-key"),
    )
    return [op(*words, program=OLD).code for words in commands]


codes = change() if CONTROL else None
upgrade(first)
last.stop()
need(within(40, lambda: any("leads" in run("node", "show", number[one.name]).out for one in first)), "nobody leads")
codes = codes or change()
upgrade([last, *relays, *storage])
settle().must()
hours = run("network", "set", "--json").must().lines("settings")[0]["replace_after_seconds"] / 3600
passes = [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")]
leaked = op("network", "status", "--dir", ROOT / "leaked", "--timeout", "3s").code
verdict(
    not any(codes) and (hours, passes) == (2, [2, 3]) and leaked != 0 and seized.name not in numbers(),
    f"the old program's commands exit {codes}; after the upgrade replace-after is {hours:g} h, of 2, the passes are {passes}, "
    f"and the replaced monitor's key gets exit {leaked}",
)
