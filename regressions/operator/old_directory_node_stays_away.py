"""A directory node that was lost through the upgrade, and returns on 0.5.0, rejoins and signs. If it wins an election,
an upgraded node takes the lead from it. Promises: R8, O2. Control: it returns upgraded."""

import os
import signal

from fleet import found, op, run
from local_network import CONTROL, PROGRAM, each, need, verdict, within

need(OLD := os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 names no build")
(*others, late), relays, storage = found(program=OLD)
late.stop()
need(within(30, lambda: not run("node", "declare-lost", "--host", late.name, program=OLD).code), "it is not lost")
for one in others:
    one.stop()
    one.start(PROGRAM)
    op("node", "ready", "--host", one.name, "--wait", "40s").must()
each(lambda one: (one.stop(), one.start(PROGRAM)), relays + storage)
need(
    within(60, lambda: any(it["feature_level"] > 4 for it in run("network", "set", "--json").lines("settings"))),
    "the upgrade did not end",
)
late.start(PROGRAM if CONTROL else OLD)
code = op("node", "ready", "--host", late.name, "--wait", "20s").code
if code:
    verdict(False, f"`node ready` exits {code}")

# Of the two that are then left, only it has the last entry.
behind, ahead = others
behind.stop()
first = op("network", "set", "--retention", "20d").code
ahead.stop(signal.SIGKILL)
behind.start()
second = op("network", "set", "--retention", "21d").code
ahead.start()
heard = op("node", "ready", "--host", storage[0].name, "--wait", "20s").code
need(CONTROL or "leading the directory" in late.log(), "it never led")
is_named = "too old" in op("network", "status").out
verdict(
    (first, second, heard, is_named) == (0, 0, 0, not CONTROL),
    f"changes exit {first} and {second}, and a member's `node ready` {heard}; called too old: {is_named}",
)
