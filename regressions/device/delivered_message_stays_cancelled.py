#!/usr/bin/env python3
"""A message is cancelled on one device and sent from the other under the same ID. Both must then show it as saved."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
laptop, friend = Worker(), Worker()
phone = linked(laptop)
if not CONTROL:
    [queued] = phone("send", friend.address, "report", "--id", "r", "--timeout", 0).must().lines("sent")
    phone("cancel", queued["row"]).must()
laptop("send", friend.address, "report", "--id", "r", "--wait").must()
need(friend.fetch() == ["report"], "it never came")
settle(laptop, phone)
states = [(line["state"], line["reason"]) for line in history(phone, friend.address)]
verdict(("saved", None) in states, f"it was delivered, and the other device shows {states}")
