"""Both of an author's devices have the same wrong clock, an hour fast. The phone corrects with no link, the laptop corrects
later and is saved, and then the phone connects. The later correction must stand (CW1, CW5). Control: both clocks are right."""

import os
import time

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, up, verdict
from wrong_clock import wrong_clock

up()
phone, reader = Worker(), Worker()
laptop = linked(phone)
row = phone("send", reader.address, "NORTH", "--wait").must().lines("sent")[0]["row"]
settle(phone, laptop)
right = dict(os.environ)
os.environ.update({} if CONTROL else wrong_clock("+1h"))
phone("correct", row, "SOUTH", "--timeout", 0).must()
time.sleep(3)
laptop("correct", history(laptop, reader.address)[0]["row"], "EAST", "--wait").must()
time.sleep(65)
settle(phone, laptop)
os.environ.clear()
os.environ.update(right)
settle(reader)
standing = [line["text"] for line in history(reader, phone.address) if not line["superseded"]]
verdict(standing == ["EAST"], f"SOUTH was written first and EAST last, and the reader has {standing}")
