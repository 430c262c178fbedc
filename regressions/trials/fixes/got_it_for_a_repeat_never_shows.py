"""An urgent message expires unread. Its sender, who has two devices, repeats it with `--revise`. The reader gets it, says
"Got it" and answers. The sender must see that it has come.

Promises: RC1, RC3, RC4. --control: the sender has one device.
"""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict
from orders_kit import expire_all

up()
sender, reader = Worker(), Worker()
reader("contact", "add", "Amina", sender.address).must()
if not CONTROL:
    linked(sender)
alert = "send", reader.address, "Leave the camp", "--id", "alert", "--urgent", "--revise", "--wait"
sender(*alert).must()
expire_all()
sender(*alert).must()
need(reader.fetch() == ["Leave the camp"], "the repeat did not come")
reader("got-it", history(reader, "Amina")[-1]["row"], "--wait").must()
need(reader.send(sender.address, "We are leaving"), "the answer was not saved")
settle(sender)
own = [(line["text"], line["receipt"]) for line in history(sender, reader.address) if line["state"] == "saved"]
verdict(("Leave the camp", "acknowledged") in own, f"the reader has said Got it, and the sender sees {own}")
