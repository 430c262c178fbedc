"""A backlog is printed in the swarm's order, although it holds a file of which `accept-loss` gave up one part, and
which was sent again later. Promises: B2, C6, W7, W11. Control: the file is not sent again."""

import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, run, verdict, within
from rig import Machine, admit, flip, found, op, random_file, settle, wait_until_beyond_repair

_, _, members = found()
sender, reader, file = Worker(), Worker(), random_file(100_000)
words = "send", reader.address, "--file", file, "--id", "survey", "--no-compress", "--wait"
sender(*words).must()
need(sender.send(reader.address, "after"), "a send was not saved")
founder, *gone = members
numbers = [member.number() for member in gone]
time.sleep(2)
wait_for_all_copies(members)
each(Machine.stop, members)
flip(*founder.largest_entry())
founder.start()
op("node", "declare-lost", *numbers).must()
admit(*(Machine(f"new{n}") for n in range(4)))
need(within(60, lambda: "--yes" in run("network", "accept-loss", "swarm1").err), "no shard was stranded")
op("network", "accept-loss", "swarm1", "--yes")
wait_until_beyond_repair()
op("network", "accept-loss", "swarm1", "--yes")
settle("40s")
written = [f"step {number} {'x' * 2000}" for number in range(200)]
for text in written:
    sender("send", reader.address, text, "--no-compress", "--timeout", 0).must()
sender("sync").must()
if not CONTROL:
    sender.restored()(*words).must()
wrong = 0
for device in reader, reader.restored(), reader.restored():
    lines = device("fetch").must().lines("message")
    printed = [written.index(line["text"]) for line in lines if line.get("text") in written]
    need(sorted(printed) == list(range(len(written))), "the device was not shown each message once")
    jumps = [f"{a} then {b}" for a, b in zip([-1, *printed], printed, strict=False) if b != a + 1]
    print(f"jumps in what one `fetch` printed: {jumps}; losses: {device('status').lines('status')[0]['losses']}")
    wrong += bool(jumps)
verdict(not wrong, f"{wrong} of 3 devices had mail that was written after the loss out of order")
