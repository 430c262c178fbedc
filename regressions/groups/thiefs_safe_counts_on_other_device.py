"""A signed-out device's "safe" ends no call for help (H5, V6), and a caller's other devices are told of calls for help after a
`drop` (H4). A worker asks for help, their phone is seized and signed out, and the thief says "safe". The caller's laptop
fetches all that, and drops its mail. A phone is then linked, and its board must say what the laptop's does.

--earlier: the caller's phone is linked before the call.
--backup: it is restored from a backup.
--control: nothing is dropped.
"""

import sys

from linked_kit import backup, from_backup, linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
caller, laptop = Worker(), Worker()
group("team", caller, [laptop])
other = linked(caller) if "--earlier" in sys.argv else None
caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
seized = linked(laptop)
settle(laptop, seized, *([caller, other] if other else []))
seized("roll-call", "need-help", "--note", "at the clinic", "--wait").must()
caller("sync").must()
laptop("sign-out").must()
settle(caller)
seized("roll-call", "safe", "--wait").must()
settle(caller)
caller("fetch").must()
if not CONTROL:
    caller("drop").must()
other = other or (from_backup(caller, backup(caller)) if "--backup" in sys.argv else linked(caller))
settle(caller, other)
boards = [device("roll-call", "board").must() for device in (caller, other)]
first, second = ([(it["state"], it["disputed"]) for it in board.lines("board_entry")] for board in boards)
need(first[0][0] == "needs_help", f"the laptop's board says {first}")
incomplete = boards[1].lines("board")[0]["incomplete"]
verdict(second[0][0] == "needs_help", f"the laptop says {first}, and the phone {second}, incomplete: {incomplete}")
