"""A cancelled roll call is not "your latest" (N2420, W9, H4). In a group with a timer, a second order is cancelled, and its text
then disappears. `board` must still show the live call, and its call for help.

--control: the group has no timer.
"""

import time

from local_network import CONTROL, Worker, group, up, verdict

up()
caller, member = Worker(), Worker()
group("team", caller, [member])
caller("roll-call", "start", "team", "Stay indoors", "--wait").must()
member("sync").must()
member("roll-call", "need-help", "--wait").must()
if not CONTROL:
    caller("timer", "team", "3s").must()
row = caller("roll-call", "start", "team", "Leave", "--timeout", 0).must().lines("roll_call")[0]["row"]
caller("cancel", row).must()
time.sleep(5)
caller("sync").must()
board = caller("roll-call", "board").must()
number, state = board.lines("board")[0]["call"]["number"], board.lines("board_entry")[0]["state"]
verdict(state == "needs_help", f"`board` shows call {number}, where the member is {state}")
