"""A swarm whose shards have moved away acknowledges nothing, though its retired members are started on backups behind a partition.
The present swarm has no bad disk. Promises: B1, C1, C2. Control: the retired members keep their own disks."""

import signal
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, at, back_up_everything, found, op, settle

directory, relays, old = found(relays=9)
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before the move") and reader.fetch(), "mail does not flow")
back_up_everything(old[:3])
numbers = [member.number() for member in old]
# One site is off during the move: two members, and a relay of each duty.
site = [*old[3:], *{relay.listed()["duty"]: relay for relay in relays}.values()]
each(Machine.stop, site)
new = [Machine(f"new{n}") for n in range(5)]
admit(*new)
op("node", "declare-lost", *numbers[3:]).must()
op("node", "retire", *numbers[:3]).must()
need(within(30, lambda: not any(map(Machine.running, old))), "the retired nodes never ended")
need(Worker().send(reader.address, "after the move"), "the new swarm takes no mail")
for member in old[: 0 if CONTROL else 3]:
    member.restore_image()
rest = [machine for machine in (*directory, *relays, *new) if machine not in site]
for machine in rest:
    machine.tell(signal.SIGSTOP)
for machine in *site, *old[:3]:
    machine.start()
time.sleep(5)
sent = at(sender, "send", reader.address, "behind the partition", "--wait", "--timeout", 60)
for machine in rest:
    machine.tell(signal.SIGCONT)
status = settle("60s")
at(sender, "sync")
within(20, lambda: "behind the partition" in reader.fetch())
need("after the move" in reader.shown, "the network never served again")
verdict(
    sent.code != 0 or "behind the partition" in reader.shown,
    f"`send --wait` exited {sent.code}, and the status afterwards {status.code}; the reader has {reader.shown}",
)
