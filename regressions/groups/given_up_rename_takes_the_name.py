"""A rename that is refused or not in force leaves another group's name alone. Promise: W24. Control: it asks for an unused name."""

from local_network import CONTROL, Worker, group, up, verdict

up()
me, chief = Worker(), Worker()
group("Order", chief, [me])
me("group", "create", "Mine", chief.address, "--wait").must()
me("group", "rename", "Mine", "Spare" if CONTROL else "Order", "--timeout", 0)
names = sorted(line["name"] for line in me("group", "list").must().lines("group"))
verdict(names == ["Mine", "Order"], f"with the rename still queued, the groups are called {names}")
