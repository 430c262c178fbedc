"""A monitor that did not look while every directory node was replaced still finds the directory. Promises: O20, O30.
Control: one old directory node stays."""

from fleet import Machine, found, op, settle
from local_network import CONTROL, ROOT, each, verdict

directory, *_ = found()
op("network", "monitor-key", ROOT / "monitor").must()
new = [Machine(f"e{n}", "directory") for n in range(3)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
settle().must()
old = directory[1:] if CONTROL else directory
op("node", "retire", *(f"--host={machine.name}" for machine in old)).must()
each(Machine.stop, old)
code = op("node", "list", "--dir", ROOT / "monitor").code
verdict(code == 0, f"the monitor's `node list` exits {code}")
