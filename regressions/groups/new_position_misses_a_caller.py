"""An answer can be changed (H2), and by default that is in "those that you last answered". A worker answers two callers with
one command, moves, and gives the same command with the new position. Neither board may show the old one as fresh.

--other: they had told only the first caller where they are, last of all. The new position must go there, and not to the second.
--control: there is one caller.
"""

import sys
import time

from local_network import CONTROL, Worker, up, verdict

OTHER = "--other" in sys.argv
up()
worker, callers = Worker(), [Worker() for _ in range(1 if CONTROL else 2)]
for number, caller in enumerate(callers):
    worker("contact", "add", f"caller{number}", caller.address).must()
    caller("group", "create", f"team{number}", worker.address, "--wait").must()
    caller("roll-call", "start", f"team{number}", "Are you safe?", "--wait").must()
    worker("sync").must()
    time.sleep(1.1)
if OTHER:
    worker("roll-call", "safe", "--wait").must()
worker("roll-call", "need-help", *([1] if OTHER else []), "--position", "1.0,1.0", "--wait").must()
time.sleep(2)
moved_at = time.time() * 1000
worker("roll-call", "need-help", "--position", "2.0,2.0", "--wait").must()
boards = []
for caller in callers:
    caller("sync").must()
    entry = caller("roll-call", "board").must().lines("board_entry")[0]
    boards.append(((entry["position"] or {}).get("latitude"), entry["answered_at"] >= moved_at))
right = [(2, True), (None if OTHER else 2, True)][: len(callers)]
verdict(boards == right, f"after the move from 1 to 2, each board's (latitude, dated after the move): {boards}")
