"""A call for help is hard to hide: it is listed even from a revoked person or an unknown address (H5). A worker's laptop signs
the other devices out, as a thief of it could. Their phone, which has not heard, is told that its call for help is saved.

--control: there is no sign-out.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, up, verdict

up()
admin, phone = Worker(), Worker()
group("team", admin, [phone])
laptop = linked(phone)
admin("roll-call", "start", "team", "Are you safe?", "--wait").must()
settle(phone, laptop)
if not CONTROL:
    laptop("sign-out").must()
admin("sync").must()
asked = phone("roll-call", "need-help", "--note", "two hurt", "--wait")
settle(admin)
board = admin("roll-call", "board").must()
state, incomplete = board.lines("board_entry")[0]["state"], board.lines("board")[0]["incomplete"]
verdict(
    asked.code != 0 or state == "needs_help", f"exit {asked.code}; the board says {state}, incomplete: {incomplete}"
)
