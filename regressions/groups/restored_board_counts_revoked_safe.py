"""A call for help stays if "safe" comes from a revoked device, and a board that may be wrong says so (H5). Bob asks for help,
his phone is revoked, and the thief says "safe". Ann has fetched all that. She restores her backup, and looks at the board.

--control: she syncs first.
"""

from linked_kit import backup, from_backup, settle
from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, ann, bob = office("E1,Ann,Goma,Water\nE2,Bob,Goma,Water\n")
sync(registrar, ann, bob)
ann("group", "create", "convoy", "Bob", "--wait").must()
ann("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(bob)
bob("roll-call", "need-help", "--note", "at the clinic", "--wait").must()
sync(ann)
registrar("staff", "revoke", "E2", "--wait").must()
settle(ann)
bob("roll-call", "safe", "--wait").must()
settle(ann)
need(ann("roll-call", "board").lines("board_entry")[0]["state"] == "needs_help", "the first board is wrong")
restored = from_backup(ann, backup(ann))
if CONTROL:
    settle(restored)
board = restored("roll-call", "board").must()
entry = {name: board.lines("board_entry")[0][name] for name in ("state", "note", "revoked", "disputed")}
needs = [line["kind"] for line in restored("needs").lines("need")]
verdict(entry["state"] == "needs_help", f"{entry}, incomplete: {board.lines('board')[0]['incomplete']}, needs: {needs}")
