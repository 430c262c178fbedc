"""A message is saved. Then another program fills every disk, and a quarter of the reserves is spent (here by `drop`; stamps and restarts do it too).
The sender's other device repeats the message under its `--id`. The swarm holds it, and its reader gets it, so it must not be called
`refused`, which means certainly not stored (C13, B3). Control: the disks are as full, and the reserves are whole."""

from fault_kit import found

import time

from local_network import CONTROL, Worker, each, need, verdict

_, _, members = found(relays=6, disk="150m")
sender, reader, *droppers = each(lambda _: Worker(), range(8))
other_device = sender.restored()
words = "send", reader.address, "leave at dawn", "--id", "order-1", "--wait"
sender(*words).must()
need(all(sender.send(one.address, "hello") and one.fetch() for one in droppers), "no mail arrived")
time.sleep(2)
for member in members:
    member.fill_disk()


def reserves():
    return [(member.data / "ballast").stat().st_size // 1024 for member in members]


before, ends_at = reserves(), time.monotonic() + 200
while not CONTROL and min(reserves()) >= 0.75 * max(before):
    need(time.monotonic() < ends_at, f"the reserves stayed at {reserves()} kB")
    each(lambda one: one("drop", "--timeout", 2), droppers)
time.sleep(3)
repeat = other_device(*words, "--timeout", 5)
need(reader.fetch() == ["leave at dawn"], "the reader did not get it once")
verdict(
    repeat.code != 3,
    f"the reader has the message; with reserves of {reserves()} of {before} kB its repeat exits with {repeat.code}: {repeat.err.strip()}",
)
