"""A lead deletes a roll call on their laptop. Their phone, which is in use but has not synced since the call, takes the laptop's backup.
Deleting affects one device (V5), so after a sync the phone's board must list who is safe and who is silent.

--control: the phone does not take the backup.
"""

from linked_kit import backup, linked, phrase, settle
from local_network import CONTROL, Worker, group, up, verdict
from office import sync

up()
laptop, safe, silent = Worker(), Worker(), Worker()
group("convoy", laptop, [safe, silent])
phone = linked(laptop)
settle(laptop, phone)
laptop("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(safe)
safe("roll-call", "safe", "--wait").must()
sync(laptop)
laptop("roll-call", "delete", 1).must()
if not CONTROL:
    phone("restore", "--backup", backup(laptop), stdin=phrase(laptop)).must()
settle(phone)
states = [one["state"] for one in phone("roll-call", "board").must().lines("board_entry")]
verdict(states == ["silent", "safe"], f"the phone's board has {states}")
