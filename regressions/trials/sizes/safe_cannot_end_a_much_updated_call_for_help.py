"""A person's own "safe" ends their call for help on the board, however often they had updated that call.

docs/coordinator/roll-call.md lets a member change their answer, and the board shows the latest. Here a call for help is
saved, its position is updated 35 times with no link, and the member then says "safe" twice. The control has 25 updates.
With `--online`, 110 updates are all saved (the control has 50).
"""

import sys

from local_network import CONTROL, Worker, group, need, up, verdict

IS_ONLINE = "--online" in sys.argv
UPDATES = (50 if CONTROL else 110) if IS_ONLINE else (25 if CONTROL else 35)

up()
caller, member = Worker(), Worker()
group("Convoy", caller, [member])
caller("roll-call", "start", "Convoy", "Leave by the north road", "--wait").must()
member("sync").must()
member("roll-call", "need-help", "--note", "stuck at the bridge", "--wait").must()
for step in range(UPDATES):
    delivery = ["--wait"] if IS_ONLINE else ["--timeout", 0]
    member("roll-call", "need-help", "--note", "on foot", "--position", f"1.{step:03},29.2", *delivery).must()
for note in "arrived", "really safe":
    (call,) = member("roll-call", "safe", "--note", note, "--wait").must().lines("roll_call")
    need(call["answer"]["state"] == "saved", "the answer was not saved")
    caller("sync").must()
(entry,) = caller("roll-call", "board").must().lines("board_entry")
verdict(
    entry["state"] == "safe",
    f'after {UPDATES} updates and two saved "safe"s, the board says {entry["state"]}, with the note {entry["note"]!r} '
    f"(disputed: {entry['disputed']})",
)
