"""`roll-call remind --wait` exits with 0 only once the reminder is saved (B1, W5). The order was given while the clock was five
minutes fast. The clock is put right, every node is stopped, and the caller gives new words.

--board: the nodes stay up, and a second roll call is started instead. `board` must show that one, "your latest".
--control: the clock is right throughout. Needs libfaketime.
"""

import subprocess
import sys

from local_network import CONTROL, NET, Worker, group, need, run, spawn, up, verdict, within
from owner import owner_of
from wrong_clock import wrong_clock

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
need(within(20, lambda: owner_of(admin.home) is None), "the home's owner stayed")
clock = wrong_clock("+0m" if CONTROL else "+5m")
start = spawn(
    "--home", admin.home, "roll-call", "start", "team", "North road", "--wait", env=clock, stdout=subprocess.DEVNULL
)
need(start.wait() == 0 and within(20, lambda: owner_of(admin.home) is None), "the order was not saved")
if "--board" in sys.argv:
    member("sync").must()
    member("roll-call", "safe", "--wait").must()
    admin("roll-call", "start", "team", "A second attack", "--wait").must()
    admin("sync").must()
    board = admin("roll-call", "board").must().lines("board")[0]
    verdict(board["counts"]["silent"] == 1, f"the board is of {board['call']['text']!r}: {board['counts']}")
run("local", "down", "--dir", NET).must()
told = run("--home", admin.home, "roll-call", "remind", "--text", "NOT the north road", "--wait", "--timeout", 5)
unsent = [line["text"] for line in admin("outbox").lines("message")]
verdict(told.code != 0, f"with every node off, exit {told.code}: {told.out[:30]!r}; the outbox has {unsent}")
