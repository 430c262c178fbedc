"""A group's timer removes only the order's text (H7), and a call for help stays (H5). After the order has disappeared, the
caller cancels a mistyped reminder and deletes that one message. The board must keep its saved call for help.

--control: the group has no timer.
"""

import time

from local_network import CONTROL, Worker, group, need, up, verdict

up()
caller, member = Worker(), Worker()
group("team", caller, [member])
if not CONTROL:
    caller("timer", "team", "3s").must()
caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
member("sync").must()
member("roll-call", "need-help", "--position", "1.0,1.0", "--wait").must()
time.sleep(5)


def states() -> list[str]:
    caller("sync").must()
    return [entry["state"] for entry in caller("roll-call", "board").lines("board_entry")]


need(states() == ["needs_help"], "the call for help never came")
row = caller("roll-call", "remind", "--text", "Aer you safe?", "--timeout", 0).must().lines("roll_call")[0]["row"]
caller("cancel", row).must()
said = caller("delete", row).must()
after = states()
verdict(after == ["needs_help"], f"the board has {after}; `delete` said {said.out.strip()} {said.err.strip()}")
