"""A member signs a stolen device out, and the admin's mailbox has word of it. The admin then connects three times: to post,
to remove somebody else, and to post again. A group is to shut the device out when one of its admins connects, so it must
not read the last post.

--control: the admin's first connection is a `sync`.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
admin, member, other = Worker(), Worker(), Worker()
group("team", admin, [member, other])
stolen = linked(member)
settle(stolen, member, admin)
member("sign-out").must()
member("sync").must()

if CONTROL:
    admin("sync").must()
need(admin.send("team", "first"), "the first post was not saved")
admin("group", "remove", "team", other.address, "--wait").must()
need(admin.send("team", "secret"), "the last post was not saved")
need("secret" in member.fetch(), "the member did not get the post")
verdict(
    "secret" not in stolen.fetch(), f"after three connections of the admin, the signed-out device has {stolen.shown}"
)
