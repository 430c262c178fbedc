"""Every member must replay an entry that is damaged in every copy. The status is Failing, and says to accept the loss.
`accept-loss all` must then do what `accept-loss swarm1` does (O11, O13; docs/operator/recovery.md).

--control: the swarm is named.
"""

import shutil

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, flip, found, noise, op, run

_, _, members = found()
sender, reader = Worker(), Worker()
need(all(sender.send(reader.address, text) for text in ("before", noise(7_000), "after")), "a send was not saved")
each(Machine.stop, members)
for member in members:
    flip(*member.largest_entry())
    shutil.rmtree(member.data / "index")
each(Machine.start, members)
need(within(60, lambda: "accept the loss" in run("network", "status").out), "the status did not name the damage")
is_accepted = within(20, lambda: run("network", "accept-loss", "swarm1" if CONTROL else "all", "--yes").code == 0)
op("network", "status")
verdict(is_accepted, f"the loss was accepted: {is_accepted}")
