"""A position goes only to that caller (H2), and an answer without a number is for "those that you last answered". A worker
asks one caller for help, which spreads bare to another. They then say "safe" with a position. Only the first may get it.

--again: they then ask for help again, with no number. That position too must go only to the first.
--control: their first answer to that caller is "safe", which spreads nowhere.
"""

import sys

from local_network import CONTROL, Worker, up, verdict

up()
worker, callers = Worker(), [Worker(), Worker()]
for number, caller in enumerate(callers):
    worker("contact", "add", f"caller{number}", caller.address).must()
    caller("group", "create", f"team{number}", worker.address, "--wait").must()
    caller("roll-call", "start", f"team{number}", "Are you safe?", "--wait").must()
    worker("sync").must()
worker("roll-call", "safe", "--wait").must()
worker("roll-call", "safe" if CONTROL else "need-help", 1, "--position", "1.0,1.0", "--wait").must()
if "--again" in sys.argv:
    worker("roll-call", "safe", "--wait").must()
    worker("roll-call", "need-help", "--note", "at the safe house", "--position", "2.0,2.0", "--wait").must()
else:
    worker("roll-call", "safe", "--note", "at the safe house", "--position", "2.0,2.0", "--wait").must()
boards = []
for caller in callers:
    caller("sync").must()
    entry = caller("roll-call", "board").must().lines("board_entry")[0]
    boards.append((entry["note"], (entry["position"] or {}).get("latitude")))
verdict(boards == [("at the safe house", 2), ("", None)], f"each board's note and latitude: {boards}")
