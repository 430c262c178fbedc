#!/usr/bin/env python3
"""A phone is lost and signed out. Its successor is restored from the phrase and an earlier backup, and writes at once.

That mail must bear the name and its urgency, as it does after a restore without the backup, which is the control.
"""

from linked_kit import backup, from_backup, history, linked, settle
from local_network import CONTROL, Worker, up, verdict

up()
laptop, friend = Worker(), Worker()
friend("contact", "add", "Amina", laptop.address).must()
laptop("contact", "add", "friend", friend.address).must()
linked(laptop)
file = backup(laptop)
laptop("sign-out").must()
new = laptop.restored() if CONTROL else from_backup(laptop, file)
new("send", friend.address, "help", "--urgent", "--wait").must()
settle(new, laptop, friend)
shown = [(line["from_name"], line["doubt"], line["urgent"]) for line in history(friend, "Amina")]
verdict(shown == [("Amina", None, True)], f"name, doubt and urgency: {shown}")
