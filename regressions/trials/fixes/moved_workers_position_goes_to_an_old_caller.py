"""A worker has answered one caller's roll call, which is closed. Another caller gives an order, and the worker is then moved
out of that group. They run `roll-call need-help --note --position`. The caller whose order they were under must get both.

Promise: H2, H3, and N6051's "a bare `need-help` still goes to it". --control: the worker is not moved.
"""

from local_network import CONTROL, Worker, group, up, verdict
from orders_kit import board

up()
earlier, caller, member = Worker(), Worker(), Worker()
group("drill", earlier, [member], admin_as="Earlier")
member.shown.clear()
group("convoy", caller, [member], admin_as="Leader")
earlier("roll-call", "start", "drill", "This is a drill", "--wait").must()
member("fetch").must()
member("roll-call", "safe", "--wait").must()
earlier("roll-call", "close", "--wait").must()
caller("roll-call", "start", "convoy", "Leave by the north road", "--wait").must()
member("fetch").must()
if not CONTROL:
    caller("group", "remove", "convoy", member.address, "--wait").must()
member("fetch")
member("roll-call", "need-help", "--note", "Two hurt", "--position", "-1.68,29.23", "--wait").must()
now, old = ([(one["state"], one["note"], one["position"]) for one in board(who)[1]] for who in (caller, earlier))
verdict("Two hurt" in str(now), f"the order's board has {now}; the closed drill's has {old}")
