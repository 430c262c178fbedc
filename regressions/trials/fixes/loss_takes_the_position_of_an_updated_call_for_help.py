"""A member asks for help with a position, and then adds a note. Both are saved, and a loss takes them before the caller fetches.
The member syncs. The board must have the position, as it has without a loss.

Promises: M1, B6; N6040. --control: there is no loss.
"""

from burning import burn
from linked_kit import settle
from local_network import CONTROL, Worker, group, swarm, verdict
from orders_kit import board

members = swarm()
caller, member = Worker(), Worker()
group("team", caller, [member])
caller("roll-call", "start", "team", "Report", "--wait").must()
member("fetch").must()
member("roll-call", "need-help", "--position", "-1.68,29.23", "--wait").must()
member("roll-call", "need-help", "--note", "Two hurt", "--wait").must()
if not CONTROL:
    burn(members)
settle(member, caller)
(entry,) = board(caller)[1]
shown = {field: entry[field] for field in ("state", "note", "position", "earlier")}
verdict("29.23" in str(shown), f"the board has {shown}")
