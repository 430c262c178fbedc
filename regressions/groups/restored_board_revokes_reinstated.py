"""A backup keeps a board, and a reinstated worker's answers count (H5). Bob asks for help, and his phone is seized. He signs it
out, is revoked and reinstated, and says "safe". Ann has fetched all that. Her restored backup must show the same board.

--control: she syncs first.
"""

from linked_kit import backup, from_backup, settle
from local_network import CONTROL, Worker, need, up, verdict
from office import office, sync


def entry(device: Worker) -> dict[str, object]:
    line = device("roll-call", "board").must().lines("board_entry")[0]
    return {name: line[name] for name in ("state", "note", "revoked", "disputed")}


up()
registrar, ann, bob = office("E1,Ann,Goma,Water\nE2,Bob,Goma,Water\n")
sync(registrar, ann, bob)
ann("group", "create", "convoy", "Bob", "--wait").must()
ann("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(bob)
bob("roll-call", "need-help", "--note", "at the clinic", "--wait").must()
bob("sign-out").must()
sync(ann)
registrar("staff", "revoke", "E2", "--wait").must()
settle(ann)
registrar("staff", "reinstate", "E2", "--wait").must()
settle(ann, bob)
bob("roll-call", "safe", "--note", "home again", "--wait").must()
settle(ann)
first = entry(ann)
need(first["state"] == "safe" and not first["revoked"], f"the first board says {first}")
restored = from_backup(ann, backup(ann))
if CONTROL:
    settle(restored)
second, board = entry(restored), restored("roll-call", "board").lines("board")[0]
verdict(first == second, f"the board said {first}, and restored says {second}, incomplete: {board['incomplete']}")
