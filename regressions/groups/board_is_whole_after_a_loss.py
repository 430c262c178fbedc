"""A board that may lack answers says `incomplete` (H4). A call for help is saved, and then lost in a restore that the operator
declares. The caller's device hears of the loss.

--control: there is no restore.
"""

from local_network import CONTROL, Worker, group, up, verdict
from restores import back_up, restore

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
admin("roll-call", "start", "team", "Are you safe?", "--wait").must()
admin("sync").must()
back_up()
member("sync").must()
member("roll-call", "need-help", "--wait").must()
if not CONTROL:
    restore()
warned = '"loss"' in admin("sync").err
shown = admin("roll-call", "board").must()
state, incomplete = shown.lines("board_entry")[0]["state"], shown.lines("board")[0]["incomplete"]
verdict(
    state == "needs_help" or incomplete,
    f"the board says {state}, incomplete: {incomplete}; sync told of a loss: {warned}",
)
