"""The network is upgraded, and five storage machines that still have 0.5.0 are then admitted. Nothing fails. Saved mail must stay readable
through any rebalancing (B1, B7).

--control: the new machines have the new program.
"""

import os

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, PROGRAM, Worker, each, need, verdict

need(OLD := os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 names no build")
found()
pairs = each(lambda _: (Worker(), Worker()), range(10))
need(all(each(lambda pair: pair[0].send(pair[1].address, "saved"), pairs)), "mail does not flow")
new = [Machine(f"t{n}", "storage", PROGRAM if CONTROL else OLD) for n in range(5)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new))
settle("40s")
unread = each(lambda pair: pair[1].fetch(20), pairs).count([])
unsaved = each(lambda pair: pair[0].send(pair[1].address, "later"), pairs).count(False)
for one in new:
    one.stop()
    one.start(PROGRAM)
settle()
say("once they are upgraded, unread:", each(lambda pair: pair[1].fetch(20), pairs).count([]))
verdict(not unread and not unsaved, f"of 10 mailboxes, {unread} cannot be read and {unsaved} take no mail")
