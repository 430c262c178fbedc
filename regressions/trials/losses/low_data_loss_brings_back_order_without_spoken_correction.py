"""An earlier version of an order never replaces a later "by a resend after a loss" (VO2).

A caller in low-data mode has sent ten files of 120 kB, gives an order, and corrects it with words and a recording. All are saved.
The swarm is lost before a member has fetched them, and the caller's device connects. The member must have the correction
on top, or no order.

--control: the correction has no recording.
"""

import os

from disasters import attend, burn, open_orders, recording
from local_network import CONTROL, ROOT, Worker, group, swarm, verdict

members = swarm()
caller, member, office = Worker(), Worker(), Worker()
group("team", caller, [member])
caller("low-data", "on").must()
reports = [ROOT / f"report-{number}.bin" for number in range(10)]
for report in reports:
    report.write_bytes(os.urandom(120_000))
caller("send", office.address, "reports", "--keep-location", "--wait", "--file", *reports).must()
caller("roll-call", "start", "team", "Leave by the NORTH road", "--wait").must()
spoken = [] if CONTROL else ["--voice", recording(60)]
caller("roll-call", "correct", "North is mined: go SOUTH", *spoken, "--wait").must()
burn(members)
attend(caller, "team")
for one in member, caller, member:
    one("sync", "--timeout", 10)
orders = open_orders(member)
waiting = [line["reason"] for line in caller("outbox").must().lines("message") if line["is_order"]]
verdict(
    not any("NORTH" in text for text in orders), f"the member's open orders: {orders}; the correction waits: {waiting}"
)
