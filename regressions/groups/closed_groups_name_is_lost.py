"""The name of a group that is closed and deleted can be chosen again. Promise: W24. Control: another name is chosen."""

from local_network import CONTROL, Worker, need, up, verdict

up()
me = Worker()
me("group", "create", "Convoy", Worker().address, "--wait").must()
me("group", "leave", "Convoy", "--close", "--wait").must()
me("delete", "--conversation", "Convoy").must()
made = me("group", "create", "Depot" if CONTROL else "Convoy", "--timeout", 0)
need(made.code in (0, 2), f"exit {made.code}")
verdict(made.code == 0, f"making a group of that name again exits with {made.code}")
