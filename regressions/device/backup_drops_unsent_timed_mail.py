#!/usr/bin/env python3
"""A message's timer starts once it is saved. So a backup gives back unsent mail, however old the backup is.

It needs libfaketime. The timer starts anew at the restore, so one short enough to sleep through could end before the verdict.
"""

import os

from linked_kit import backup, from_backup, history
from local_network import CONTROL, Worker, need, up, verdict
from wrong_clock import wrong_clock

up()
old, friend = Worker(), Worker()
if not CONTROL:
    old("timer", friend.address, "1h").must()
old("send", friend.address, "unsent", "--timeout", 0).must()
file = backup(old)
os.environ.update(wrong_clock("+2h"))
need(history(old, friend.address), "its own device has deleted it")
shown = [(line["text"], line["state"]) for line in history(from_backup(old, file), friend.address)]
verdict(shown == [("unsent", "cancelled")], f"the restored device shows {shown}")
