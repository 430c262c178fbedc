"""In an upgrade from 0.4.0, two operator's folders each change the same settings, once the directory is upgraded. The later values
must stay. N1875. Promises: R8, O34, O29. Control: one folder makes both changes."""

import os
import shutil

from fleet import found, op, run
from local_network import CONTROL, NET, PROGRAM, ROOT, need, verdict

OLD = os.environ.get("SWARMPOST_0_4")
need(OLD, "$SWARMPOST_0_4 names no build")
directory, relays, storage = found(program=OLD)
second = NET if CONTROL else shutil.copytree(NET, ROOT / "second")


def upgrade(machines):
    for machine in machines:
        machine.stop()
        machine.start(PROGRAM)
        op("node", "ready", "--host", machine.name, "--wait", "40s").must()


upgrade(directory)
op("node", "ready", *(word for one in directory for word in ("--host", one.name)), "--wait", "40s").must()
for folder, retention, monitor in (NET, "9d", "leaked"), (second, "7d", "monitor"):
    op("network", "set", "--retention", retention, "--yes", "--dir", folder).must()
    op("network", "monitor-key", ROOT / monitor, "--dir", folder).must()
upgrade(directory + relays + storage)
op("network", "status", "--wait", "30s").must()
leaked = op("network", "status", "--dir", ROOT / "leaked", "--timeout", "3s").code
days = run("network", "set", "--json", "--dir", second).must().lines("settings")[0]["retention_seconds"] / 86400
verdict(
    days == 7 and leaked != 0, f"the retention is {days:g} days, of 7; the replaced monitor's key got exit {leaked}"
)
