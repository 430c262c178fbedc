#!/usr/bin/env python3
"""`group move-posts --wait` exits 0 only once the posts are saved, when it is run again too. Promise: G3, W1. Control: it has a link."""

from device_kit import Link, finish, start
from local_network import CONTROL, Worker, group, up, verdict

up()
admin, member = Worker(), Worker()
group("Old", admin, [member])
admin("group", "create", "New", member.address, "--wait").must()
admin("send", "Old", "report", "--timeout", 0).must()
env = None if CONTROL else Link(allowance=0).env
codes = [
    finish(start(admin, "group", "move-posts", "Old", "New", "--wait", "--timeout", 3, env=env)).code for _ in range(2)
]
has_it = "report" in member.fetch()
verdict(has_it or 0 not in codes, f"two runs exit {codes}; the member has the post: {has_it}")
