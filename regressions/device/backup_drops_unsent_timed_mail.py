#!/usr/bin/env python3
"""A message's timer starts once it is saved. So a backup gives back unsent mail, however old the backup is."""

import time

from linked_kit import backup, from_backup, history
from local_network import CONTROL, Worker, need, up, verdict

up()
old, friend = Worker(), Worker()
if not CONTROL:
    old("timer", friend.address, "3s").must()
old("send", friend.address, "unsent", "--timeout", 0).must()
file = backup(old)
time.sleep(5)
need(history(old, friend.address), "its own device has deleted it")
shown = [(line["text"], line["state"]) for line in history(from_backup(old, file), friend.address)]
verdict(shown == [("unsent", "cancelled")], f"the restored device shows {shown}")
