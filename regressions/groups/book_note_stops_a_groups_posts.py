"""A member of a private group enrols, and then a second admin, who is on 0.5.0, renames the group. Nobody has left, signed out or
been revoked, so members' posts must go.

--control: nobody enrols.
"""

import os

import local_network as kit
from local_network import CONTROL, Worker, group, need, up, verdict
from office import load, sync

need(os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 is not set")
present, old = kit.PROGRAM, os.environ["SWARMPOST_0_5"]
up()
registrar, founder, poster, joiner = Worker(), Worker(), Worker(), Worker()
kit.PROGRAM = old
deputy = Worker()
kit.PROGRAM = present
group("convoy", founder, [poster, joiner], [deputy.address])
founder("group", "admin", "add", "convoy", deputy.address, "--wait").must()
load(registrar, "E1,Xavier,Goma,\n").must()
if not CONTROL:
    joiner("rejoin", "--invite", registrar.home.parent / "invites" / "E1").must()
sync(joiner, registrar, joiner)
kit.PROGRAM = old
deputy("contact", "add", "founder", founder.address).must()
sync(deputy)
deputy("group", "rename", "convoy", "trucks", "--wait").must()
sync(deputy)
kit.PROGRAM = present
sync(poster)
sent = poster("send", "trucks", "Ambush ahead", "--urgent", "--wait", "--timeout", 8)
verdict(sent.code == 0, f"a member's urgent post exits {sent.code}: {sent.err.strip()}")
