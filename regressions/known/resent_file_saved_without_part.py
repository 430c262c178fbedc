"""A file of which `accept-loss` gave up one part can be read once it has been sent again. Promise: B1.
Control: no entry is damaged."""

import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, run, verdict, within
from rig import Machine, admit, flip, found, op, random_file, settle, wait_until_beyond_repair

_, _, members = found()
sender, reader, file = Worker(), Worker(), random_file(100_000)
reader("contact", "add", "sender", sender.address).must()
words = "send", reader.address, "--file", file, "--id", "survey", "--no-compress", "--wait"
sender(*words).must()
need(sender.send(reader.address, "after"), "a send was not saved")
founder, *gone = members
numbers = [member.number() for member in gone]
time.sleep(2)
wait_for_all_copies(members)
each(Machine.stop, members)
if not CONTROL:
    flip(*founder.largest_entry())
founder.start()
op("node", "declare-lost", *numbers).must()
admit(*(Machine(f"new{n}") for n in range(4)))
need(within(60, lambda: "--yes" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes")
if not CONTROL:
    wait_until_beyond_repair()
    op("network", "accept-loss", "swarm1", "--yes")
settle("40s")
need(within(30, lambda: "after" in reader.fetch()), "the shard never served again")
sender.restored()(*words).must()
reader("fetch")
is_read = file.read_bytes() in [path.read_bytes() for path in reader.home.glob("downloads/*")]
verdict(is_read, f"the resend was called saved; the reader has the file: {is_read}")
