"""A directory whose disks are all lost comes back from its nodes' keys and the fleet's map, also after it has moved to new machines.
Promises: O14, O20, and "A directory that does not answer" in the operator's guide. Control: it has not moved."""

import shutil
import signal
import time

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, NET, each, need, verdict

directory, _, _ = found()
if not CONTROL:
    new = [Machine(f"e{n}", "directory") for n in range(1, 4)]
    op("network", "admit", *(machine.folder for machine in new)).must()
    each(lambda machine: shutil.copy(NET / "network.toml", machine.folder), new)
    each(Machine.start, new)
    settle().must()
    op("node", "retire", *(word for machine in directory for word in ("--host", machine.name))).must()
    directory = new
    settle().must()

say("the directory's disks are lost, and its nodes are set up again from node.key, node.toml and network.toml")
each(lambda machine: machine.switch_off(signal.SIGKILL), directory)
for machine in directory:
    shutil.rmtree(machine.folder / "data")
    shutil.rmtree(machine.folder / "keys")
    machine.start()
for _ in range(2):
    time.sleep(15)
    if run("network", "set", "--timeout", "10s").code:
        op("network", "accept-loss", "directory", "--yes")
    if works := op("network", "set", "--retention", "15d", "--timeout", "10s").code == 0:
        break
need(all(machine.running() for machine in directory), "a directory node has exited")
verdict(works, "the directory takes changes again" if works else "the directory never came back")
