"""On a network that has had a loss, a newcomer whom an admin on 0.3.0 adds can post. Promise: G1 (N225).
Control: that admin runs this release."""

import os

import local_network as kit
from local_network import CONTROL, Worker, need, up, verdict
from restores import back_up, restore
from teams import change, sync

need(os.environ.get("SWARMPOST_0_3"), "$SWARMPOST_0_3 is not set")
up()
present, older = kit.PROGRAM, kit.PROGRAM if CONTROL else os.environ["SWARMPOST_0_3"]
founder, newcomer = Worker(), Worker()
kit.PROGRAM = older
admin = Worker()
admin("contact", "add", "founder", founder.address).must()
kit.PROGRAM = present
newcomer("contact", "add", "admin", admin.address).must()
back_up()
restore()
change(founder, "create", "team", admin.address)
change(founder, "admin", "add", "team", admin.address)
kit.PROGRAM = older
sync(admin)
change(admin, "add", "team", newcomer.address)
kit.PROGRAM = present
sync(newcomer)
saved = newcomer.send("team", "hello", 10)
verdict(saved, f"the newcomer's post is saved: {saved}")
