"""A member answers a roll call on their laptop and deletes it there. Their phone, which is in use and has yet to fetch the call, takes
the laptop's backup, and then an earlier one. Deleting affects one device (V5), so the phone must list the call. N3029.

--control: the phone takes only the earlier backup.
"""

from linked_kit import backup, linked, phrase, settle
from local_network import CONTROL, Worker, group, up, verdict
from office import sync

up()
lead, laptop = Worker(), Worker()
group("convoy", lead, [laptop])
phone = linked(laptop)
settle(laptop, phone)
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(laptop)
laptop("roll-call", "safe", "--wait").must()
earlier = backup(laptop)
laptop("roll-call", "delete", 1).must()
for file in [earlier] if CONTROL else [backup(laptop), earlier]:
    phone("restore", "--backup", file, stdin=phrase(laptop)).must()
settle(phone)
calls = [call["text"] for call in phone("roll-call", "list").must().lines("roll_call")]
verdict(calls == ["Are you safe?"], f"the phone lists the calls {calls}")
