"""After `accept-loss`, no mailbox is read until its sign-outs are back (RS5), and the operator's folder keeps those (RS3).

A worker signs a stolen phone out, and the operator's daily `network status` saves that. A fire then takes the disks of the
directory and of the swarm, and spares the relays. The operator accepts the loss of each. A colleague writes to the worker.

--control: the operator runs `network status` between the two.
"""

import shutil
import signal

from linked_kit import linked
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import found, op, run

directory, _, members = found()
owner, colleague = Worker(), Worker()
stolen = linked(owner)
owner("sign-out").must()
op("network", "status").must()
each(lambda one: one.stop(signal.SIGKILL), directory + members)
for one in directory + members:
    shutil.rmtree(one.data)
    one.reboot()
    one.start()
need(
    within(90, lambda: op("network", "accept-loss", "directory", "--yes").code == 0),
    "the directory's loss was not accepted",
)
if CONTROL:
    need(within(60, lambda: "accept the loss" in run("network", "status").out), "the status never asked for more")
need(within(90, lambda: op("network", "accept-loss", "all", "--yes").code == 0), "the swarm's loss was not accepted")
need(colleague.send(owner.address, "not for the thief", 60), "mail does not flow")
within(20, stolen.fetch)
verdict(not stolen.shown, f"the signed-out phone has fetched {stolen.shown}")
