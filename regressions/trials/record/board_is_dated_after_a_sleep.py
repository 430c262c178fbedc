"""A board's "as of" is when the device last had every saved answer (VO5, docs/coordinator/roll-call.md).
The caller's laptop sleeps for 20 s while the reply to its `fetch` is on the way. Early in that sleep, a call for help is saved.
The board must then have that call, or be dated before it. Control: the laptop does not sleep."""

import os
import signal
import subprocess
import time

from local_network import CONTROL, Worker, group, need, spawn, up, verdict
from owner import owner_of
from slow_link import SlowLink

ONE_WAY, SLEEP = 1.0, int(os.environ.get("SLEEP", 20))
up()
caller, member, link = Worker(), Worker(), SlowLink(ONE_WAY)
group("team", caller, [member])
caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
member("sync").must()
member("roll-call", "safe", "--wait").must()
caller("sync").must()


def board():
    shown = caller("roll-call", "board").must()
    return shown.lines("board")[0], shown.lines("board_entry")[0]["state"]


def fetch():
    return time.time(), spawn(
        "--home",
        caller.home,
        "fetch",
        "--timeout",
        3 * SLEEP,
        env=link.env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


# How long after its start a fetch on this link gets the end of the mailbox: when the date on the board moves.
for _ in range(2):
    before, (began, fetching) = board()[0]["as_of"], fetch()
    time.sleep(1)
    while board()[0]["as_of"] == before and fetching.poll() is None:
        time.sleep(0.05)
    reply_after = time.time() - began
    need(fetching.wait() == 0, "the slow link does not work")

began, fetching = fetch()
time.sleep(began + reply_after - 0.6 * ONE_WAY - time.time())
laptop = [] if CONTROL else [fetching.pid, owner_of(caller.home)]
[os.kill(process, signal.SIGSTOP) for process in laptop]
time.sleep(2)
member("roll-call", "need-help", "--wait").must()
saved = time.time()
time.sleep(SLEEP - 2)
[os.kill(process, signal.SIGCONT) for process in laptop]
code = fetching.wait()
shown, state = board()
late = shown["as_of"] / 1000 - saved
caller("sync").must()
need(board()[1] == "needs_help", "the call for help never came")
verdict(
    state == "needs_help" or late < 0 or shown["incomplete"],
    f"fetch exited {code}; the board says {state!r}, incomplete {shown['incomplete']}, as of {late:+.1f} s from when the call for help was saved",
)
