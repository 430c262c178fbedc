"""A member returns after `accept-loss` with the only copy of saved texts. It still runs 0.5.0, and the others have been upgraded.
It must hand the mail over (M5, R8, B6).

--new-member: only the member has been upgraded.
--unfinished: one relay still runs 0.5.0 too.
--retire: the member is retired once it is back.
--control: it has the same program as the other members.
"""

import os
import shutil
import signal
import sys
import time

from local_network import CONTROL, PROGRAM, Worker, each, need, verdict, within
from rig import Machine, admit, found, op, run, settle

need(OLD := os.environ.get("SWARMPOST_0_5", ""), "$SWARMPOST_0_5 names no build")
own, others = (PROGRAM, OLD) if "--new-member" in sys.argv else (OLD, PROGRAM)
directory, relays, (away, *burnt) = found(program=OLD)
sender, *readers = each(lambda _: Worker(), range(9), 3)
need(all(sender.send(one.address, "saved") for one in readers), "a send was not saved")
number = away.number()
away.stop()
each(lambda one: one.stop(signal.SIGKILL), burnt)
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: not run("node", "declare-lost", number).code), "it was not declared lost")
admit(new := Machine("new", program=OLD))
need(within(90, lambda: not run("network", "accept-loss", "swarm1", "--yes").code), "no loss was accepted")
settle().must()
for one in [*directory, *relays["--unfinished" in sys.argv :], *burnt, new]:
    one.stop()
    one.start(others)
    run("node", "ready", "--host", one.name, "--wait", "40s").must()
time.sleep(5)
away.start(others if CONTROL else own)
if "--retire" in sys.argv:
    time.sleep(15)
    retired = op("node", "retire", number)
    need(not retired.code or (retired.code == 3 and "upgrade" in retired.err), f"{retired.code}: {retired.err}")
within(40, lambda: all(each(Worker.fetch, readers, 4)))
op("network", "status")
came = sum(one.shown == ["saved"] for one in readers)
verdict(came == len(readers), f"{came} of {len(readers)} saved texts came; the member runs: {away.running()}")
