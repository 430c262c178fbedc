#!/usr/bin/env python3
"""A monitor's key that was replaced stays ended after a whole restore and `new-history`. Promises: O15, O29.
Control: it was replaced before the backup."""

from fleet import Machine, found, op, settle
from local_network import CONTROL, ROOT, each, verdict

machines = sum(found(), [])
op("network", "monitor-key", ROOT / "old").must()
if not CONTROL:
    each(Machine.back_up, machines)
op("network", "monitor-key", ROOT / "new").must()
op("network", "pass", "rotate").must()
if CONTROL:
    each(Machine.back_up, machines)
each(Machine.switch_off, machines, 20)
each(Machine.restore, machines, 20)
each(Machine.start, machines)
op("network", "new-history", "--yes").must()
settle().must()
old, new = (op("network", "status", "--dir", ROOT / name).code for name in ("old", "new"))
verdict((old, new) == (3, 0), f"the status exits {old} for the replaced monitor's key, and {new} for the present one")
