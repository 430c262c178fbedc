"""Everything is restored. The operator sets a new DNS name and mailbox size on the restored network, and then runs `new-history`.
Those settings were confirmed, and must stand. Control: they are set after `new-history`.
With --shorter nothing is set after the restore, but the lost future had a shorter retention. With --old the backup is of 0.6.0."""

import os
import sys

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, PROGRAM, each, verdict

OLD = os.environ["SWARMPOST_0_6"] if "--old" in sys.argv else PROGRAM
machines = sum(found(program=OLD), [])
op("network", "set", "--dns-name", "old.localhost:443", program=OLD).must()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(lambda machine: machine.start(PROGRAM), machines)
settle().must()
for number in range(20):
    run("network", "set", "--replace-after", f"{40 + number}m").must()
run("network", "pass", "rotate").must()
run("network", "pass", "revoke", 1).must()
if "--shorter" in sys.argv:
    op("network", "set", "--retention", "1d", "--replace-after", "50m", "--yes").must()
each(Machine.restore_image, machines)
each(Machine.start, machines)
settle("30s")
steps = [("set", "--dns-name", "new.localhost:443", "--replace-after", "6h"), ("new-history", "--yes")]
for step in steps[1:] if "--shorter" in sys.argv else steps[::-1] if CONTROL else steps:
    op("network", *step).must()
settle("30s")
settings = run("network", "set", "--json").must().lines("settings")[0]
is_right = settings["retention_seconds"] == 86400 if "--shorter" in sys.argv else settings["dns_name"].startswith("new")
verdict(is_right, f"the settings are {settings}")
