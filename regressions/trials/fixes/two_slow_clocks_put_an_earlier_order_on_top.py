"""Both of a caller's devices have the same wrong clock, an hour slow. The laptop corrects an order with no link, the phone
corrects it later and is saved, and then the laptop connects. The phone's words must stand.

Promise: VO2. --control: both clocks are right.
"""

import os
import time

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, up, verdict
from orders_kit import calls
from wrong_clock import wrong_clock

up()
laptop, member = Worker(), Worker()
group("team", laptop, [member])
phone = linked(laptop)
right = dict(os.environ)
os.environ.update({} if CONTROL else wrong_clock("-1h"))
laptop("roll-call", "start", "team", "NORTH", "--wait").must()
settle(laptop, phone)
laptop("roll-call", "correct", "SOUTH", "--timeout", 0).must()
time.sleep(65)
phone("roll-call", "correct", "EAST", "--wait").must()
time.sleep(3)
settle(laptop, phone)
os.environ.clear()
os.environ.update(right)
settle(member)
shown = [call["text"] for call in calls(member) if call["open"]]
verdict(shown == ["EAST"], f"SOUTH was given first and EAST last, and the member has {shown}")
