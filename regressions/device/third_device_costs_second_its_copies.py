#!/usr/bin/env python3
"""What is sent after a second device was added reaches it, even if a third is added before the sender syncs."""

import time

from linked_kit import history, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
first, friend = Worker(), Worker()
first("contact", "add", "friend", friend.address).must()
settle(first)
second = first.restored()
settle(second)
time.sleep(2)
need(first.send(friend.address, "report"), "not saved")
time.sleep(2)
if not CONTROL:
    settle(first.restored())
settle(first, second)
texts = [line["text"] for line in history(second, friend.address)]
verdict(texts == ["report"], f"the second device shows {texts}")
