"""`node evict` without `--yes` "says what it would cost" (operator's guide). It must say that saved mail may be lost, when the node
has the only copy: here it is the one survivor, from which `accept-loss` has gone on, and no replacement has been admitted yet.

--control: it is asked before `accept-loss`.
"""

import signal

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import found, op, run

_, _, (survivor, *burnt) = found()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "saved"), "mail does not flow")
op("network", "new-history", "--yes").must()
if "hand over" not in op("node", "evict", survivor.number()).err:
    verdict(False, "after `new-history`, it says nothing of mail that waits to be handed over")
numbers = [one.number() for one in burnt]
wait_for_all_copies([survivor, *burnt])
each(lambda one: one.stop(signal.SIGKILL), burnt)
need(within(30, lambda: run("node", "declare-lost", *numbers).code == 0), "they were not declared lost")
if not CONTROL:
    need(within(90, lambda: op("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
said = op("node", "evict", survivor.number()).err
verdict("may be lost" in said, " ".join(said.split()))
