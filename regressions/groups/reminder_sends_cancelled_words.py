"""`cancel` takes a message out (W9), what is cancelled is certainly not stored (A1), and `remind` shows "the order" again (H6).
A caller queues a reminder with wrong words, cancels it, and reminds with no text. Nobody may get the cancelled words.

--order: what they cancel is a second order. A plain `remind` must not call that roll.
--control: nothing is queued or cancelled.
"""

import sys

from local_network import CONTROL, Worker, group, need, up, verdict

RIGHT, WRONG = "Stay indoors", "Leave by the south road"
up()
caller, member = Worker(), Worker()
group("team", caller, [member])
caller("roll-call", "start", "team", RIGHT, "--wait").must()
if not CONTROL:
    words = ["start", "team", WRONG] if "--order" in sys.argv else ["remind", "--text", WRONG]
    row = caller("roll-call", *words, "--timeout", 0).must().lines("roll_call")[0]["row"]
    caller("cancel", row).must()
    states = {line["row"]: line["state"] for line in caller("history", "team").must().lines("message")}
    need(states[row] == "cancelled", "it was not cancelled")
listed = caller("roll-call", "board").must().lines("board")[0]["call"]
caller("roll-call", "remind", "--wait")
member("sync").must()
orders = [call["text"] for call in member("roll-call", "list").must().lines("roll_call") if call["open"]]
verdict(
    orders == [RIGHT], f"the member's open orders: {orders}; the board was of {listed['text']!r}, {listed['state']}"
)
