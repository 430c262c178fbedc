"""On 0.6.0, a member asks for help and then says that they are safe, and the caller deletes the finished roll call on their phone.
After the upgrade the caller links a third device to their laptop. The board must stay deleted (H7), and not say that the member needs help (H4).

--control: the phone is upgraded before it deletes the call.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, verdict
from releases import up_old, upgrade
from office import sync

up_old()
laptop, member = Worker(), Worker()
group("convoy", laptop, [member])
phone = linked(laptop)
settle(laptop, phone)
laptop("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(member)
member("roll-call", "need-help", "--note", "Stuck at the bridge", "--wait").must()
member("roll-call", "safe", "--wait").must()
settle(laptop, phone)
if CONTROL:
    upgrade()
phone("roll-call", "delete", 1).must()
upgrade()
settle(laptop, phone)
need(not phone("roll-call", "list").must().out, "the call is back already")
# Or the answers have expired. A new device that fetches them would tell the phone again.
laptop("drop").must()
linked(laptop)
settle(laptop, phone)
boards = [
    [(it["state"], it["note"]) for it in one("roll-call", "board").lines("board_entry")] for one in (laptop, phone)
]
need(boards[0] == [("safe", "")], f"the laptop's board is {boards[0]}")
needs = [it["kind"] for it in phone("needs").must().lines("need")]
verdict(boards[1] == [], f"the member is safe; the phone's board is {boards[1]}, and its needs are {needs}")
