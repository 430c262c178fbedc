"""A signed-out device's call for help "cannot replace a true note or position, in whatever order they come" (N2131, H5, V6).
A worker asks for help, which the caller sees. Their phone is seized and signed out. The thief then gives another position,
and the caller fetches word of the sign-out and that answer in one sync.

--control: the caller syncs between the two.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, up, verdict

up()
caller, laptop = Worker(), Worker()
group("team", caller, [laptop])
caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
phone = linked(laptop)
settle(laptop, phone)
phone("roll-call", "need-help", "--note", "at the clinic", "--position", "1.0,1.0", "--wait").must()
caller("sync").must()
laptop("sign-out").must()
if CONTROL:
    caller("sync").must()
phone("roll-call", "need-help", "--note", "at the bridge", "--position", "2.0,2.0", "--wait").must()
settle(caller)
board = caller("roll-call", "board").must()
entry = board.lines("board_entry")[0]
shown = {name: entry[name] for name in ("note", "position", "signed_out", "earlier")}
verdict(entry["note"] == "at the clinic", f"{shown}, incomplete: {board.lines('board')[0]['incomplete']}")
