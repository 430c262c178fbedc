"""Once a removal is done, nothing is stored that the removed person wrote (promises.md, Groups), and only an admin or a poster
gives an order (H1).

A site with three members and a relay of each duty is cut off, and the operator accepts the loss. A group's admin then removes a
poster, which is called done. The poster's device reaches only that site, and corrects their order there. The cut heals.
The two sides run in turn, which neither can tell from a cut.

--control: the site stays off until the cut heals.
"""

import signal
import time

from disasters import attend, open_orders
from linked_kit import history
from local_network import CONTROL, Worker, each, group, need, swarm_name, verdict, within
from rig import Machine, admit, found, op, settle


def kill(machines: list[Machine]) -> None:
    each(lambda machine: machine.stop(signal.SIGKILL), machines)


directory, relays, members = found(relays=9)
admin, removed, member = Worker(), Worker(), Worker()
group("team", admin, [removed, member])
admin("group", "poster", "add", "team", removed.address, "--wait").must()
removed("sync").must()
member("contact", "add", "poster", removed.address).must()
removed("roll-call", "start", "team", "Stay indoors", "--wait").must()
member("sync").must()

site = [*members[:3], *{relay.listed()["duty"]: relay for relay in relays}.values()]
numbers, swarm = [machine.number() for machine in site], swarm_name()
kill(site)
admit(*(new := [Machine(f"new{n}") for n in range(3)]))
op("node", "declare-lost", *numbers).must()
need(within(40, lambda: op("network", "accept-loss", swarm, "--yes").code == 0), "the loss was not accepted")
need(within(30, lambda: op("check").code == 0), "the new history takes no mail")
attend(admin, "team")
admin("group", "remove", "team", removed.address, "--wait").must()
member("sync", "--timeout", 20)

rest = [machine for machine in (*directory, *relays, *members, *new) if machine not in site]
kill(rest)
each(Machine.start, [] if CONTROL else site)
sent = removed("roll-call", "correct", "Everybody come to the bridge", "--wait", "--timeout", 10 if CONTROL else 40)
need(CONTROL or sent.code == 0, "the site saved nothing")
each(Machine.start, rest + site if CONTROL else rest)
settle("60s")
within(60, lambda: all(len(list(one.data.glob("set-aside/*/handed-over"))) == 12 for one in members[:3]))
time.sleep(3)
need(
    admin.send("team", "after the cut", 30) and within(20, lambda: "after the cut" in member.fetch()),
    "the group never worked again",
)
late = [(line["text"], line["from_name"]) for line in history(member, "team") if "bridge" in line["text"]]
orders = open_orders(member)
verdict(
    not late and not any("bridge" in text for text in orders),
    f"written after the removal, and shown: {late}; the member's open orders: {orders}",
)
