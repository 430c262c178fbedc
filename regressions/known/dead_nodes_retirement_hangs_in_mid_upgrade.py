"""A network on 0.5.0 had a loss, which no node came back from. Much later, in mid-upgrade, a storage node dies for good. The operator
admits another, and retires the dead one. `retire` must end, and say how to be rid of it (O8, R8). N3362.

--control: the network has had no loss.
"""

import os
import shutil
import signal
import subprocess

from local_network import CONTROL, PROGRAM, each, need, verdict, within
from rig import Machine, admit, found, op, run, settle, spawn

need(OLD := os.environ.get("SWARMPOST_0_5", ""), "$SWARMPOST_0_5 names no build")
directory, _, members = found(program=OLD)
if not CONTROL:
    each(lambda one: one.stop(signal.SIGKILL), members)
    for one in members:
        shutil.rmtree(one.data)
        one.start()
    need(within(90, lambda: not run("network", "accept-loss", "swarm1", "--yes").code), "no loss was accepted")
    settle().must()


def upgrade(machines):
    for one in machines:
        one.stop()
        one.start(PROGRAM)
        run("node", "ready", "--host", one.name, "--wait", "40s").must()


upgrade(directory + members)
admit(Machine("new"))
run("node", "ready", "--host", "new", "--wait", "40s").must()
dead, number = members[0], members[0].number()
dead.stop(signal.SIGKILL)
retire = spawn("node", "retire", number, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
within(120, lambda: retire.poll() is not None)
code = retire.poll()
retire.kill()
said = retire.stdout.read()
if code == 3 and "node evict" in said:
    op("node", "evict", number, "--yes").must()
verdict(
    not dead.listed(), f"the dead node is listed as {dead.listed().get('state')}; `retire` gave {code}: {said[-400:]!r}"
)
