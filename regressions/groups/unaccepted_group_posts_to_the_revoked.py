"""Xavier is in a group that he has not accepted. He enrols, and is revoked. Its admin connects only to post, and that post must not
reach him (E5, G4).

--control: he has accepted the group.
"""

from local_network import CONTROL, Worker, need, up, verdict
from office import load, sync
from teams import change

up()
registrar, admin, xavier = Worker(), Worker(), Worker()
load(registrar, "E1,Xavier,Goma,\n", "--wait").must()
if CONTROL:
    xavier("contact", "add", "admin", admin.address).must()
change(admin, "create", "convoy", xavier.address)
need(admin.send("convoy", "hello") and "hello" in xavier.fetch(), "the group never worked")
xavier("rejoin", "--invite", registrar.home.parent / "invites" / "E1").must()
sync(xavier, registrar, xavier)
registrar("staff", "revoke", "E1", "--wait").must()
admin("send", "convoy", "secret", "--wait").must()
verdict("secret" not in xavier.fetch(), f"the revoked device has {xavier.shown}")
