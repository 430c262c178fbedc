#!/usr/bin/env python3
"""A conversation whose messages have all disappeared keeps its timer on a newly linked device. The control links first."""

import time

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
old, friend = Worker(), Worker()
early = linked(old) if CONTROL else None
old("timer", friend.address, "3s").must()
need(old.send(friend.address, "one"), "not saved")
time.sleep(5)
settle(old)
new = early or linked(old)
settle(old, new)
timer = new("timer", friend.address).must().lines("timer")[0]["disappears_after"]
need(new.send(friend.address, "secret"), "not saved")
settle(new, old)
time.sleep(5)
kept = [[line["text"] for line in history(device, friend.address)] for device in (old, new)]
verdict(timer == 3 and not any(kept), f"the new device's timer is {timer}; the old and the new keep {kept}")
