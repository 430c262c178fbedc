"""With most of the directory gone for good, a swarm whose five disks are sound still gives its mail out after a reboot.

Promises: B1, C16, C26, O20. Two of the three directory hosts are destroyed, and mail goes on, as the guide says. Later the
swarm's hosts are shut down cleanly and booted. Every command that the status or the guide names is then tried.
Control: only one directory host is destroyed. Needs `known/rig.py`.
"""

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, op

directory, _, members = found()
sender, reader = Worker(), Worker()
destroyed = directory[: 1 if CONTROL else 2]
numbers = [machine.number() for machine in destroyed]
each(Machine.stop, destroyed)
need(sender.send(reader.address, "saved"), "mail did not go on without the directory")
each(Machine.stop, members)
for member in members:
    member.reboot()
    member.start()


def arrives() -> bool:
    return "saved" in reader.fetch(timeout=5)


if not within(20, arrives):
    op("network", "status")
    for words in [
        ("node", "declare-lost", *numbers),
        ("node", "evict", *numbers, "--yes"),
        ("network", "accept-loss", "directory", "--yes"),
        ("network", "accept-loss", "swarm1", "--yes"),
        ("network", "new-history", "--yes"),
        ("network", "start-over", "--yes"),
    ]:
        op(*words, "--timeout", "8s")
verdict(within(10, arrives), f"five sound members run, and the reader was shown {reader.shown}")
