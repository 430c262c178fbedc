"""A member reads a group that they have not run `group join` for, and signs a device out. After the admin has synced, no post
must reach that device.

--control: the member has joined.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
admin, owner = Worker(), Worker()
stolen = linked(owner)
if CONTROL:
    owner("contact", "add", "admin", admin.address).must()
admin("group", "create", "team", owner.address, "--wait").must()
need(admin.send("team", "hello"), "not saved")
settle(owner, stolen)
need("hello" in owner.fetch(), "the member does not read the group")
owner("sign-out").must()
owner("sync").must()
admin("sync").must()
saved = admin.send("team", "secret")
verdict("secret" not in stolen.fetch(), f"saved: {saved}; the signed-out device has {stolen.shown}")
