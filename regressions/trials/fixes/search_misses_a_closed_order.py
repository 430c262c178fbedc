"""`history` still shows the words of an order that has been closed, so `search` must find them. --control: it is not closed."""

from linked_kit import history
from local_network import CONTROL, Worker, group, need, up, verdict

up()
caller, member = Worker(), Worker()
group("team", caller, [member])
caller("roll-call", "start", "team", "Meet at the airstrip", "--wait").must()
if not CONTROL:
    caller("roll-call", "close", "--wait").must()
member("fetch").must()
need("airstrip" in str(history(member, "team")), "history lacks the order")
found = member("search", "airstrip").out
verdict("airstrip" in found, f"history has the order, and search {'finds' if 'airstrip' in found else 'misses'} it")
