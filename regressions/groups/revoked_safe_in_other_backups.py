"""A call for help stays if "safe" comes from a revoked device (H5). As `restored_board_counts_revoked_safe`, but the restored device
makes a backup of its own before it connects, and that one is restored.

--registrar: instead, the caller is the registrar, and there is one backup.
--control: the restored device syncs first.
"""

import sys

from linked_kit import backup, from_backup, settle
from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, ann, bob = office("E1,Ann,Goma,Water\nE2,Bob,Goma,Water\n")
sync(registrar, ann, bob)
caller = registrar if "--registrar" in sys.argv else ann
caller("group", "create", "convoy", "Bob", "--wait").must()
caller("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(bob)
bob("roll-call", "need-help", "--note", "at the clinic", "--wait").must()
sync(caller)
registrar("staff", "revoke", "E2", "--wait").must()
settle(caller)
bob("roll-call", "safe", "--wait").must()
settle(caller)
need(caller("roll-call", "board").lines("board_entry")[0]["state"] == "needs_help", "the first board is wrong")
restored = from_backup(caller, backup(caller))
if CONTROL:
    settle(restored)
if caller is ann:
    restored = from_backup(caller, backup(restored))
board = restored("roll-call", "board").must()
entry = {name: board.lines("board_entry")[0][name] for name in ("state", "note", "revoked", "disputed")}
verdict(entry["state"] == "needs_help", f"{entry}, incomplete: {board.lines('board')[0]['incomplete']}")
