"""Of two corrections of an order, the one that was made later stands (VO2), as it does for timers whatever the clocks say.

The caller's laptop has a clock that is an hour fast. It corrects an order, which is saved, and is shut. Over a minute later the caller corrects
the order again on their phone, which has not synced since, and has a link. It needs libfaketime.

--control: the laptop's clock is right.
"""

import glob
import os
import time

from disasters import open_orders
from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict
from owner import crash

need(library := glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "there is no libfaketime")
up()
laptop, member = Worker(), Worker()
group("team", laptop, [member])
phone = linked(laptop)
laptop("roll-call", "start", "team", "Stay indoors", "--wait").must()
settle(phone, member)
crash(laptop.home)
if not CONTROL:
    os.environ.update(LD_PRELOAD=library[0], FAKETIME="+1h", FAKETIME_DONT_FAKE_MONOTONIC="1")
laptop("sync").must()
laptop("roll-call", "correct", "Leave by the NORTH road", "--wait").must()
crash(laptop.home)
os.environ.pop("LD_PRELOAD", None)
time.sleep(75)
code = phone("roll-call", "correct", "North is mined: go SOUTH").code
settle(phone, member)
orders = open_orders(member)
verdict(
    orders == ["North is mined: go SOUTH"],
    f"the later correction exited with {code}; the member's open orders: {orders}",
)
