"""Without a number, `roll-call board` and `roll-call close` mean the caller's latest call (VO3, VO4, H4).
A caller starts a call on a laptop that has no link, and later a new one on the phone. The laptop then syncs. Every device agrees that
the new call has replaced the old. One member answers "safe". Control: the laptop syncs before the new call is started."""

import time

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
laptop, member, silent = Worker(), Worker(), Worker()
group("team", laptop, [member, silent])
phone = linked(laptop)
settle(laptop, phone)

laptop("roll-call", "start", "team", "OLD: stay where you are", "--timeout", 0).must()
CONTROL and laptop("sync").must()
time.sleep(3)
phone("roll-call", "start", "team", "NEW: leave now", "--wait").must()
time.sleep(3)
settle(laptop, phone, member)


def calls(device, which):
    return [call["text"][:3] for call in device("roll-call", "list").must().lines("roll_call") if call[which]]


need(
    all(calls(one, "replaced_by") == ["OLD"] for one in (laptop, phone, member)),
    "the new call has not replaced the old",
)
member("roll-call", "safe", "--wait").must()
settle(phone, laptop)
boards = {}
for name, device in ("laptop", laptop), ("phone", phone):
    shown = device("roll-call", "board").must()
    boards[name] = (
        shown.lines("board")[0]["call"]["text"][:3],
        next(one["state"] for one in shown.lines("board_entry") if one["address"] == member.address),
    )
closed = phone("roll-call", "close", "--wait")
settle(silent)
verdict(
    set(boards.values()) == {("NEW", "safe")} and not calls(silent, "open"),
    f"the boards show {boards}; `close` on the phone exited {closed.code}, and {calls(silent, 'open')} is open for the silent member",
)
