"""A worker answers "safe" and is then removed. They must stay on the board of the caller's phone, which was off meanwhile (H4).

--control: the phone syncs before the removal.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, up, verdict
from office import sync

up()
laptop, worker = Worker(), Worker()
group("convoy", laptop, [worker])
phone = linked(laptop)
laptop("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(worker, *[phone] * CONTROL)
worker("roll-call", "safe", "--wait").must()
laptop("group", "remove", "convoy", worker.address, "--wait").must()
settle(laptop, phone)
boards = [[it["state"] for it in one("roll-call", "board").must().lines("board_entry")] for one in (laptop, phone)]
verdict(boards == [["safe"]] * 2, f"the laptop's board and the phone's have {boards}")
