"""Every node goes back to a backup that 0.4.0 made, which loses a text. Its sender cannot prove that, and the operator's
folder has seen nothing later than the backup. The status must tell of the claim all the same, until `new-history`.
Control: the operator runs `new-history` at once, and nothing is left to tell."""

import os
import time

from local_network import CONTROL, PROGRAM, Worker, each, need, run, verdict, within
from rig import Machine, found, restore_everything


def is_told() -> bool:
    return "a sender says that saved mail was lost" in run("network", "status").out


need(os.environ.get("SWARMPOST_0_4"), "$SWARMPOST_0_4 names no build of 0.4.0")
machines = sum(found(program=os.environ["SWARMPOST_0_4"]), [])
sender, reader = Worker(), Worker()
each(Machine.stop, machines, len(machines))
for machine in machines:
    machine.back_up()
    machine.start(PROGRAM)
time.sleep(20)
need(sender.send(reader.address, "lost"), "the text was not saved")
restore_everything(machines)
if CONTROL:
    run("network", "new-history", "--yes").must()
need(within(60, lambda: run("check").code == 0), "the network does not serve")
if is_told():
    verdict(False, "the status tells of a claim that nobody has made")
need(within(60, lambda: sender("sync", "--timeout", 8) and "lost" in reader.fetch()), "the text was not sent again")
if not CONTROL:
    if not within(30, is_told):
        verdict(False, "the status does not tell of the sender's claim")
    run("network", "new-history", "--yes").must()
verdict(bool(within(30, lambda: not is_told())), "the claim is to leave the status after `new-history`")
