#!/usr/bin/env python3
"""A name that a worker has posted to never leads to another's group. Promise: W24. Control: nobody makes the second group."""

from local_network import CONTROL, Worker, group, need, up, verdict

up()
worker, lead, other = Worker(), Worker(), Worker()
group("Depot", lead, [worker])
need(worker.send("Depot", "stock report 1"), "the first report was not saved")
worker("contact", "add", "other", other.address).must()
lead("group", "rename", "Depot", "Depot north", "--wait").must()
worker("sync").must()
if not CONTROL:
    other("group", "create", "Depot", worker.address, "--wait").must()
worker("sync").must()
sent = worker("send", "Depot", "stock report 2", "--wait", "--timeout", 15)
leaked = "stock report 2" in other.fetch()
verdict(
    not leaked, f"the same `send Depot` exits {sent.code}; somebody outside the first group has the report: {leaked}"
)
