"""A message that a running survivor has set aside is not given up by a second `accept-loss`. Promises: B1, O13.
Control: the founder is not restarted when the survivor comes back."""

import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, run, verdict, within
from rig import Machine, admit, flip, found, noise, op, say, settle

_, _, members = found()
sender, reader, texts = Worker(), Worker(), ["before", "middle " + noise(7_000), "after"]
for text in texts:
    need(sender.send(reader.address, text), "a send was not saved")
founder, survivor, *gone = members
numbers = [member.number() for member in members[1:]]
time.sleep(2)
wait_for_all_copies(members)
each(Machine.stop, members)
flip(*founder.largest_entry())
founder.start()
op("node", "declare-lost", *numbers).must()
# With six new nodes the swarm is full, and has no place for the survivor.
admit(*(Machine(f"new{n}") for n in range(6)))
need(within(60, lambda: "--yes" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes")
need(within(60, lambda: "damaged" in run("network", "status").out), "the status never named the damage")
op("network", "status")
# "Start any former member that you can."
if not CONTROL:
    founder.stop()
survivor.start()
time.sleep(10)
if not CONTROL:
    founder.start()
time.sleep(25)
say(
    "set aside by the survivor:",
    len(list(survivor.data.glob("set-aside/*"))),
    "logs; it is",
    survivor.listed()["state"],
)
if "damaged" in op("network", "status").out:
    op("network", "accept-loss", "swarm1", "--yes")
settle("40s")
need(within(30, lambda: "after" in reader.fetch()), "the shard never served again")
verdict(
    reader.shown == texts,
    f"with the survivor running: {survivor.running()}, the reader gets {[text[:6] for text in reader.shown]}",
)
