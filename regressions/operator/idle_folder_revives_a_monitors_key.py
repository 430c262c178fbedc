"""In an upgrade from 0.4.0, a folder that changes nothing asks for the status. The other folder then replaces the monitor's key and
shortens the retention, and the directory alone is restored from a backup. After the upgrade the idle folder must undo neither
(O29, O34, R8). N3363.

--control: the idle folder does not ask in mid-upgrade.
"""

import os
import shutil

from fleet import Machine, found, op, run
from local_network import CONTROL, NET, PROGRAM, ROOT, each, need, verdict

OLD = os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build")
directory, relays, storage = found(program=OLD)


def upgrade(machines):
    for machine in machines:
        machine.stop()
        machine.start(PROGRAM)
        op("node", "ready", "--host", machine.name, "--wait", "40s").must()


def settle(folder=NET):
    op("network", "status", "--wait", "30s", "--dir", folder).must()


def decide(retention, monitor):
    op("network", "set", "--retention", retention, "--yes").must()
    op("network", "monitor-key", ROOT / monitor).must()


idle = shutil.copytree(NET, ROOT / "idle")
upgrade(directory)
settle()
decide("9d", "leaked")
settle(NET if CONTROL else idle)
each(Machine.stop, directory)
each(lambda one: one.back_up(keys=True), directory)
each(Machine.start, directory)
settle()
decide("5d", "monitor")
each(Machine.restore, directory)
each(Machine.start, directory)
settle()
upgrade(directory + relays + storage[1:])
storage[0].stop()
storage[0].start(PROGRAM)
settle(idle)
settle(idle)
leaked = op("network", "status", "--dir", ROOT / "leaked", "--timeout", "3s").code
settle()
days = run("network", "set", "--json").must().lines("settings")[0]["retention_seconds"] / 86400
verdict(
    days == 5 and leaked != 0,
    f"the replaced monitor's key got exit {leaked}; after both folders have run, the retention is {days:g} days, of 5",
)
