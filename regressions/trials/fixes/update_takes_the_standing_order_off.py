"""On 0.7.0 a caller starts a second roll call, corrects the first to say that it is over, and closes it. The second stands.
The network is then upgraded. That order must still be open.

Promise: H1 (on top until answered, closed or replaced). --control: the first call is closed without a correction.
"""

from last_release import up_last, upgrade
from local_network import CONTROL, Worker, group, need, verdict
from orders_kit import calls, needs

up_last()
caller, member = Worker(), Worker()
group("team", caller, [member])
for order in "Leave by the north road", "Go to the airstrip":
    caller("roll-call", "start", "team", order, "--wait").must()
if not CONTROL:
    caller("roll-call", "correct", 1, "Void: see the new order", "--wait").must()
caller("roll-call", "close", 1, "--wait").must()
member("fetch").must()
before = [call["text"] for call in calls(member) if call["open"]]
need(before == ["Go to the airstrip"], f"0.7.0 had {before}")
upgrade()
after = [call["text"] for call in calls(member) if call["open"]]
verdict(after == before, f"open before the update: {before}; after it: {after}, and needs has {len(needs(member))}")
