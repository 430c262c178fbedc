"""A node of 0.4.0 that was lost through the upgrade, and returns to a map that it cannot read, makes the status say so.
Promises: O2, O7, R8. Control: it returns upgraded."""

import os

from fleet import found, op, run, settle
from local_network import CONTROL, PROGRAM, need, verdict, within

OLD = os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build")
directory, (absent, *relays), storage = found(relays=9, program=OLD)
absent.stop()
op("node", "declare-lost", "--host", absent.name, program=OLD).must()
for machine in directory + relays + storage:
    machine.stop()
    machine.start(PROGRAM)
    op("node", "ready", "--host", machine.name, "--wait", "40s").must()
op("network", "set", "--site-copy-bytes-per-second", 10**7).must()
settle().must()
absent.start(PROGRAM if CONTROL else OLD)
nodes = lambda: run("node", "list", "--json").must().lines("node")  # noqa: E731
need(within(40, lambda: all(line["up"] for line in nodes())), "it never reported")
status = op("network", "status")
ready = op("node", "ready", "--host", absent.name, "--wait", "30s" if CONTROL else "2s").code
is_named = "too old" in status.out and status.code != 0
verdict(is_named == bool(ready) == (not CONTROL), f"the status names it: {is_named}; `node ready` exits {ready}")
