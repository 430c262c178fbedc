"""A member leaves a group that 0.6.0 last changed, while its admin is away. Another then posts, without fetching. A copy of
the leaver's home must not read that post, which must go once the admin has connected. Promise: G1 (K40).

--sign-out: the member signs that copy out instead. --admin: the admin makes the post.
--control: this release made the group.
"""

import sys

from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict
from releases import up_old, upgrade
from teams import change, sync, team

up() if CONTROL else up_old()
leaver, poster, reader = Worker(), Worker(), Worker()
admin = Worker()
change(admin, "create", "team", leaver.address, poster.address, reader.address)
upgrade()
for member in leaver, poster, reader:
    member("contact", "add", "admin", admin.address).must()
sync(leaver, poster)
copy = linked(leaver)
need(poster.send("team", "hello"), "the first post was not saved")
settle(copy)
need("hello" in copy.fetch(), "the copy reads nothing")

if "--sign-out" in sys.argv:
    leaver("sign-out").must()
else:
    change(leaver, "leave", "team")
author = admin if "--admin" in sys.argv else poster
post = author("send", "team", "secret", "--wait", "--timeout", 15)
is_exposed = "secret" in copy.fetch()
if "--sign-out" not in sys.argv:
    # The copy hears of the leave and stops reading, which an altered program need not.
    is_exposed |= post.code == 0 and leaver.address in team(author)["members"]
sync(admin, poster)
sync(reader)
need("secret" in reader.fetch(), "the post never went")
verdict(not is_exposed and "secret" not in copy.fetch(), f"the post exits {post.code}; the copy has {copy.shown}")
