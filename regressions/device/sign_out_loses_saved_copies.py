#!/usr/bin/env python3
"""A device sends and syncs, and is lost. Signing it out must not cost the other the copies that wait in the swarm."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
laptop, friend = Worker(), Worker()
phone = linked(laptop)
need(phone.send(friend.address, "report"), "not saved")
settle(phone)
if not CONTROL:
    laptop("sign-out").must()
settle(laptop)
texts = [line["text"] for line in history(laptop, friend.address)]
verdict(texts == ["report"], f"the device that is left shows {texts}")
