"""A message is saved, and lost by a restore of every node. Its contact is removed on another device, and a script then
repeats `send NAME --id`, as is safe. The saved message must still go again.

In the control, the contact is not removed.
"""

import linked_kit
from local_network import CONTROL, Worker, verdict
from owner import crash
from rig import back_up_everything, found, op, restore_everything, settle

machines = sum(found(), [])
phone, bob = Worker(), Worker()
phone("contact", "add", "Bob", bob.address).must()
laptop = linked_kit.linked(phone)
linked_kit.settle(laptop, phone)
back_up_everything(machines)
settle()
words = "send", "Bob", "pay 100", "--id", "order-1", "--wait"
phone(*words).must()
crash(phone.home)
restore_everything(machines)
op("network", "new-history", "--yes").must()
settle()
if not CONTROL:
    laptop("contact", "remove", "Bob").must()
laptop("sync").must()
codes = [phone(*words).code, phone("sync").code, phone("sync").code]
states = [(line["state"], line["resend"]) for line in linked_kit.history(phone, bob.address)]
verdict(bob.fetch() == ["pay 100"], f"exits {codes}, the sender has {states}, and Bob has {bob.shown}")
