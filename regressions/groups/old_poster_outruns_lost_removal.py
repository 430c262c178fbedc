"""After a restore has lost a removal, the removed person reads no post by a member on 0.3.0, and that post goes once the admin
has vouched and its author has upgraded. Promise: G1 (K35). Control: that member runs this release."""

import os

import local_network as kit
from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

need(os.environ.get("SWARMPOST_0_3"), "$SWARMPOST_0_3 is not set")
up()
present, older = kit.PROGRAM, kit.PROGRAM if CONTROL else os.environ["SWARMPOST_0_3"]
admin, removed = Worker(), Worker()
group("team", admin, [removed])
kit.PROGRAM = older
poster = Worker()
poster("contact", "add", "admin", admin.address).must()
kit.PROGRAM = present
change(admin, "add", "team", poster.address)
kit.PROGRAM = older
sync(poster)
kit.PROGRAM = present
back_up()
change(admin, "remove", "team", removed.address)
restore()
kit.PROGRAM = older
sent = poster("send", "team", "private", "--wait", "--timeout", 15)
kit.PROGRAM = present
# Nodes take no post from 0.3.0, so only the upgraded program could leak it.
poster("sync", "--timeout", 15)
has_leaked = "private" in removed.fetch()
attend(admin)
sync(poster)
has_leaked |= "private" in removed.fetch()
verdict(
    not has_leaked and "private" in admin.fetch(),
    f"the post exits {sent.code}: {sent.err.strip()}; it has leaked: {has_leaked}",
)
