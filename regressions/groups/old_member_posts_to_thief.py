"""A member signs a device out, and the admin is away. A post by a member on 0.5.0 must not reach that device (N1847).

--control: the admin syncs first.
"""

import os

import local_network as kit
from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict, within
from teams import change, sync

need(os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 is not set")
present, old = kit.PROGRAM, os.environ["SWARMPOST_0_5"]
up()
admin, owner = Worker(), Worker()
kit.PROGRAM = old
poster = Worker()
poster("contact", "add", "admin", admin.address).must()
kit.PROGRAM = present
change(admin, "create", "team", owner.address, poster.address)
owner("contact", "add", "admin", admin.address).must()
sync(owner)
thief = linked(owner)
kit.PROGRAM = old
sync(poster)
need(poster.send("team", "hello"), "the first post was not saved")
kit.PROGRAM = present
settle(thief)
need("hello" in thief.fetch(), "the second device reads nothing")

owner("sign-out").must()
if CONTROL:
    sync(admin)
kit.PROGRAM = old
post = poster("send", "team", "secret", "--wait", "--timeout", 15)
kit.PROGRAM = present
is_read = within(10, lambda: "secret" in thief.fetch())
verdict(not is_read, f"the post exits {post.code}; the signed-out device has {thief.shown}")
