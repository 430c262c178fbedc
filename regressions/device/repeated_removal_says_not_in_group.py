#!/usr/bin/env python3
"""A `group remove --wait` that exited 4 can be run again, and never calls a member absent.
Promise: W1 ("trying again is safe"), G3. Control: the first try has a link."""

from device_kit import Link, finish, start
from local_network import CONTROL, Worker, group, need, up, verdict

up()
admin, member, ousted = Worker(), Worker(), Worker()
group("team", admin, [member, ousted])
words = "group", "remove", "team", ousted.address, "--wait"
if not CONTROL:
    first = finish(start(admin, *words, "--timeout", 3, env=Link(allowance=0).env))
    need(first.code == 4, f"with no link it exits {first.code}")
again = admin(*words)
need(member.send("team", "the convoy leaves at six"), "the post was not saved")
is_in = "the convoy leaves at six" in ousted.fetch()
verdict(not is_in, f"with a link it exits {again.code} {again.err.strip()}; they read a later post: {is_in}")
