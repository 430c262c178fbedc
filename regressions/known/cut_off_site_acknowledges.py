"""N900: a site with three members and a relay of each duty is cut off, and the operator accepts the loss, wrongly saying that the site
is switched off. Mail that the site then acknowledges must arrive once the cut heals.
Promises: B1, B6. Control: the site stays off until the cut heals.

The two sides run in turn, which neither can tell from a cut."""

import signal

from local_network import CONTROL, Worker, each, need, swarm_name, verdict, within
from rig import Machine, admit, at, found, op, settle


def kill(machines):
    each(lambda machine: machine.stop(signal.SIGKILL), machines)


directory, relays, members = found(relays=9)
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before the cut") and reader.fetch(), "mail does not flow")
site = [*members[:3], *{relay.listed()["duty"]: relay for relay in relays}.values()]
numbers, swarm = [machine.number() for machine in site], swarm_name()
kill(site)
new = [Machine(f"new{n}") for n in range(3)]
admit(*new)
op("node", "declare-lost", *numbers).must()
accept = ("network", "accept-loss", swarm, "--yes")
need(within(40, lambda: op(*accept).code == 0), "the loss was not accepted")
need(within(30, lambda: op("check").code == 0), "the new history takes no mail")
rest = [machine for machine in (*directory, *relays, *members, *new) if machine not in site]
kill(rest)
each(Machine.start, [] if CONTROL else site)
sent = at(sender, "send", reader.address, "behind the cut", "--wait", "--timeout", 10 if CONTROL else 40)
each(Machine.start, rest + site if CONTROL else rest)
settle("60s")
at(sender, "sync")
need(sender.send(reader.address, "after the cut", 30), "the network never served again")
need(within(20, lambda: "after the cut" in reader.fetch()), "the reader gets no mail")
verdict("behind the cut" in reader.shown, f"`send --wait` exited {sent.code}; the reader has {reader.shown}")
