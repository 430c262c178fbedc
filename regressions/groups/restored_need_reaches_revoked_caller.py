"""A call for help is withheld from a revoked caller, unless they are reinstated (H3). The worker's device is restored from a backup
that has one. The seized device must not get it, and the reinstated caller must.

--control: no restore.
"""

from linked_kit import backup, from_backup, settle
from local_network import CONTROL, up, verdict
from withheld_kit import withholding

up()
registrar, lead, laptop, _ = withholding()
if not CONTROL:
    laptop = from_backup(laptop, backup(laptop))


def states() -> list[str]:
    return sorted(it["answer"]["state"] for it in laptop("roll-call", "list").must().lines("roll_call"))


before = states()
settle(laptop)
after = states()
registrar("staff", "reinstate", "E1", "--wait").must()
settle(laptop, lead)
state = lead("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(
    before == after == ["saved", "withheld"] and state == "needs_help",
    f"the answers were {before}, and {after} after a sync; the reinstated lead's board says {state}",
)
