"""A board that may lack answers says `incomplete` (H4), and the order stays on top until it is answered (H1). A team's lead,
who is not yet the worker's contact, calls the roll five times while the worker is away. The worker fetches, joins the group,
adds the lead, and asks for help. The latest board must show that, or say that it is incomplete.

--control: four calls.
"""

from local_network import CONTROL, Worker, up, verdict

up()
caller, member = Worker(), Worker()
caller("group", "create", "team", member.address, "--wait").must()
for day in range(4 if CONTROL else 5):
    caller("roll-call", "start", "team", f"Day {day + 1}", "--wait").must()
member("sync").must()
member("group", "join", "team").must()
member("contact", "add", "lead", caller.address).must()
member("sync").must()
answered = [call["text"] for call in member("roll-call", "need-help", "--wait").must().lines("roll_call")]
caller("sync").must()
board = caller("roll-call", "board").must()
state, incomplete = board.lines("board_entry")[0]["state"], board.lines("board")[0]["incomplete"]
verdict(state == "needs_help" or incomplete, f"answered {answered}; the latest board says {state}, {incomplete=}")
