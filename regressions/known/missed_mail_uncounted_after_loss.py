"""Mail that expires unread long after an accepted loss is still reported as a count. Promises: W13, C9.
Control: the reader had read nothing before the loss."""

import shutil
import time

from local_network import CONTROL, Worker, each, need, run, verdict, within
from rig import Machine, at, found, op, settle

RETENTION = 20

_, _, members = found(settings=("--retention", f"{RETENTION}s"))
sender, reader = Worker(), Worker()
for number in range(0 if CONTROL else 10):
    need(sender.send(reader.address, f"old {number}"), "a send was not saved")
need(len(reader.fetch()) == (0 if CONTROL else 10), "the old mail did not come")
each(Machine.stop, members)
for member in members:
    shutil.rmtree(member.data)
    member.reboot()
    member.start()
need(within(60, lambda: "--yes" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes").must()
settle().must()
need(within(30, lambda: sender.send(reader.address, "first new", 5)), "the shard never served again")
need("first new" in at(reader, "fetch").must().out, "new mail did not come")
# The loss has been told, and is over. Now the reader is away for longer than the retention.
for number in range(5):
    need(sender.send(reader.address, f"unread {number}"), "a send was not saved")
time.sleep(RETENTION + 8)
back = at(reader, "fetch").must()
need("unread" not in back.out, "the mail had not expired")
counted = reader("status").lines("status")[0]["expired"]
verdict(
    counted == 5,
    f"5 saved messages expired unread; `status` counts {counted}, and `fetch` says: {' '.join((back.out + back.err).split())}",
)
