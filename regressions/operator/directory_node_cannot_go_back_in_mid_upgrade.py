"""In an upgrade from 0.4.0, only the directory has been upgraded, and a setting is changed. A directory node is then started on 0.4.0
again. No feature has turned on, so it must run (R8). N3364.

--control: no setting is changed.
"""

import os
import time

from fleet import found, op
from local_network import CONTROL, NET, PROGRAM, need, verdict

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


upgrade(directory)
settle()
if not CONTROL:
    op("network", "set", "--retention", "20d", "--yes").must()
time.sleep(1)
directory[0].stop()
directory[0].start(OLD)
time.sleep(6)
verdict(directory[0].running(), f"it runs: {directory[0].running()}; {directory[0].log()[-200:]!r}")
