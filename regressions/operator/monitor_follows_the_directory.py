"""A monitor's folder goes on working after every directory node is replaced: by itself if it looked meanwhile, and else once
`monitor-key` is repeated. Promises: O20, O29, O30. Control: one old directory node stays."""

import shutil

from fleet import Machine, found, op, settle
from local_network import CONTROL, ROOT, each, verdict

directory, *_ = found()
op("network", "monitor-key", ROOT / "watching").must()
shutil.copytree(ROOT / "watching", ROOT / "idle")
new = [Machine(f"e{n}", "directory") for n in range(3)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
settle().must()
op("node", "list", "--dir", ROOT / "watching").must()
old = directory[1:] if CONTROL else directory
op("node", "retire", *(f"--host={machine.name}" for machine in old)).must()
each(Machine.stop, old)
settle().must()
op("network", "monitor-key", ROOT / "idle").must()
codes = [op("node", "list", "--dir", ROOT / name).code for name in ("watching", "idle")]
verdict(not any(codes), f"the folder that looked meanwhile, and the one that was given its key again, exit {codes}")
