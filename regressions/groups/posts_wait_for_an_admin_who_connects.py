"""Bob once signed out an old phone, which his contact Zoe has heard. Later an admin adds him to a group, while he is offline.
Zoe's posts "wait until any of its admins has connected", so they must go once the admin has synced (G1).

--revoked: instead the admin, a colleague, makes a group with the address of somebody revoked. --control: no sign-out or revocation.
"""

import sys

from linked_kit import settle
from local_network import CONTROL, Worker, group, up, verdict
from office import office

up()
if "--revoked" in sys.argv:
    registrar, admin, zoe, bob = office("1,Ann,Goma,\n2,Zoe,Goma,\n3,Bob,Goma,\n")
    if not CONTROL:
        registrar("staff", "revoke", "3", "--wait").must()
    settle(admin, zoe)
    admin("group", "create", "team", zoe.address, bob.address, "--wait").must()
else:
    admin, bob, zoe = Worker(), Worker(), Worker()
    bob("contact", "add", "zoe", zoe.address).must()
    zoe("contact", "add", "bob", bob.address).must()
    group("team", admin, [zoe])
    if not CONTROL:
        bob("sign-out").must()
    settle(bob, zoe)
    admin("group", "add", "team", bob.address, "--wait").must()
settle(zoe)
post = zoe("send", "team", "help", "--urgent", "--wait")
settle(admin, zoe)
admin("send", "team", "anybody there?", "--wait").must()
settle(admin, zoe)
verdict(
    "help" in admin.fetch(),
    f"after six syncs the admin has {admin.shown}; the post exited {post.code} {post.err.strip()}",
)
