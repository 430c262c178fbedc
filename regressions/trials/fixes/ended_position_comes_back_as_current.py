"""A member asks for help with a position, and later says "safe" on their phone. Their laptop has not synced since, and they ask for
help there, bare. The board must not give the ended note and position as those of the new call for help.

Promise: H2 (a position goes only if given). --control: the laptop has synced.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict
from orders_kit import board

up()
caller, phone = Worker(), Worker()
group("team", caller, [phone])
laptop = linked(phone)
caller("roll-call", "start", "team", "Report", "--wait").must()
settle(phone, laptop)
phone("roll-call", "need-help", "--note", "Flat tyre", "--position", "-1.68,29.23", "--wait").must()
settle(phone, laptop)
phone("roll-call", "safe", "--wait").must()
need(board(caller)[1][0]["state"] == "safe", "the board never said safe")
if CONTROL:
    settle(phone, laptop)
laptop("roll-call", "need-help", "--wait").must()
(entry,) = board(caller)[1]
shown = {field: entry[field] for field in ("state", "note", "position", "disputed")}
verdict(entry["state"] == "needs_help" and entry["position"] is None, f"the board has {shown}")
