"""A worker answers "safe", and deletes the call. The admin sends a reminder. The worker must then be able to ask for
help, as on 0.5.0: a deleted call is kept "so that your later answers still reach that caller" (docs/reference/roll-calls.md).

--control: the call is not deleted.
"""

from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, ann = office("E1,Ann,Goma,\n")
registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
sync(ann)
ann("roll-call", "safe", "--wait").must()
if not CONTROL:
    ann("delete", "--conversation", "all-staff").must()
registrar("roll-call", "remind", "--wait").must()
sync(ann)
said = ann("roll-call", "need-help", "--wait")
sync(registrar)
state = registrar("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(state == "needs_help", f"`need-help` exits {said.code}, and the board says {state}")
