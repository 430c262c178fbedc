"""A member signs a stolen device out while the admin is away. Another member, their contact, hears of it and then posts.
The signed-out device must not read that post.

--control: the admin syncs first.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
admin, member, other = Worker(), Worker(), Worker()
member("contact", "add", "other", other.address).must()
other("contact", "add", "member", member.address).must()
group("team", admin, [member, other])
stolen = linked(member)
settle(stolen, member, admin)
member("sign-out").must()
settle(member, other)

if CONTROL:
    settle(admin, other)
other.send("team", "secret")
stolen.fetch()
settle(admin, other)
need("secret" in member.fetch(), "the member did not get the post")
verdict("secret" not in stolen.shown, f"the signed-out device has {stolen.shown}")
