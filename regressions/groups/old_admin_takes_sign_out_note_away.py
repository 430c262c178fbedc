"""A member signs a device out. An admin on 0.5.0 then renames the group, which takes the note away and leaves the device in.
Another member's post must not reach that device, and must go once the admin has synced (N2640).

--admin: the post is by another admin.
--control: the admin changes nothing.
"""

import os
import sys

import local_network as kit
from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict
from teams import change, sync

need(os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 is not set")
present, old = kit.PROGRAM, os.environ["SWARMPOST_0_5"]
up()
owner, poster = Worker(), Worker()
kit.PROGRAM = old
admin = Worker()
change(admin, "create", "team", owner.address, poster.address)
if "--admin" in sys.argv:
    change(admin, "admin", "add", "team", poster.address)
kit.PROGRAM = present
for member in owner, poster:
    member("contact", "add", "admin", admin.address).must()
sync(owner, poster)
thief = linked(owner)
need(poster.send("team", "hello"), "the first post was not saved")
settle(thief)
need("hello" in thief.fetch(), "the second device reads nothing")

owner("sign-out").must()
kit.PROGRAM = old
if not CONTROL:
    change(admin, "rename", "team", "crew")
kit.PROGRAM = present
post = poster("send", "team", "secret", "--wait", "--timeout", 15)
thief.fetch()
kit.PROGRAM = old
sync(admin)
kit.PROGRAM = present
sync(poster)
need("secret" in owner.fetch(), "the post never went")
verdict("secret" not in thief.fetch(), f"the post exits {post.code}; the signed-out device has {thief.shown}")
