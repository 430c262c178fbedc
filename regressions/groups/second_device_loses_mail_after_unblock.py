"""A worker unblocks somebody on the laptop, which syncs. That person then writes. The phone, which had the block only from
the laptop, must show the message. Control: the phone syncs between the unblocking and the message.
The phone has `fetch --follow` open throughout. With --no-follow it only syncs, and the loss is then a race."""

import subprocess
import sys
import time

from local_network import CONTROL, Worker, need, spawn, up, verdict

up()
laptop, amina = Worker(), Worker()
phone = laptop.restored()
laptop("contact", "add", "Amina", amina.address).must()
laptop("contact", "block", "Amina").must()
for device in laptop, phone:
    device("sync").must()
if "--no-follow" not in sys.argv:
    spawn("--home", phone.home, "fetch", "--follow", stdout=subprocess.DEVNULL)
    time.sleep(2)
laptop("contact", "unblock", "Amina").must()
laptop("sync").must()
if CONTROL:
    phone("sync").must()
time.sleep(6)
need(amina.send(laptop.address, "the road is mined"), "the message was not saved")
for device in laptop, phone, phone:
    device("sync").must()
has = [[line["text"] for line in device("history", "Amina").lines("message")] for device in (laptop, phone)]
verdict(has == [["the road is mined"]] * 2, f"the laptop and the phone have {has}")
