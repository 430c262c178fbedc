"""An admin from outside adds a worker who is revoked, and is then reinstated. Exit 0 with nobody `uninvited` means that the invitation
is saved (G3), so he must get the group. If the admin is told, adding him again must bring it.

--control: he is reinstated before he is added.
"""

from linked_kit import settle
from local_network import CONTROL, Worker, group, need, up, verdict
from office import office, sync

up()
(registrar, xavier), admin = office("E1,Xavier,Goma,\n"), Worker()
group("convoy", admin, [Worker()])
xavier("contact", "add", "admin", admin.address).must()
sync(xavier)
registrar("staff", "revoke", "E1", "--wait").must()
if CONTROL:
    registrar("staff", "reinstate", "E1", "--wait").must()
added = admin("group", "add", "convoy", xavier.address, "--wait", "--timeout", 10)
if not CONTROL:
    registrar("staff", "reinstate", "E1", "--wait").must()
if added.code != 0 or added.lines("group_changed")[0]["uninvited"]:
    admin("group", "add", "convoy", xavier.address, "--wait").must()
settle(admin, xavier)
need(admin.send("convoy", "back"), "the post was not saved")
verdict(
    "back" in xavier.fetch(), f"`add` exits {added.code} with {added.out.strip() or added.err}; he has {xavier.shown}"
)
