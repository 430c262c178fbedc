#!/usr/bin/env python3
"""A post under one --id is seen once, after `group move-posts` too. Promise: B3, G13. Control: it is queued for the second group at once."""

from local_network import CONTROL, Worker, group, up, verdict

up()
admin, member = Worker(), Worker()
group("Old", admin, [member])
admin("group", "create", "New", member.address, "--wait").must()
admin("send", "New" if CONTROL else "Old", "pay 500", "--id", "order-17", "--timeout", 0).must()
admin("group", "move-posts", "Old", "New", "--timeout", 0).must()
admin("send", "New", "pay 500", "--id", "order-17", "--wait").must()
admin("sync").must()
seen = [(line["group"], line["id"]) for line in member("fetch").must().lines("message") if line["text"] == "pay 500"]
verdict(seen == [("New", "order-17")], f"the member was shown {seen}")
