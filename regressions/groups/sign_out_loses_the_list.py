"""A worker adds a contact, blocks somebody and makes a group on the phone, which syncs and is then lost. They run `sign-out`
on the laptop. The laptop, and a device restored afterwards, must have all three. Control: the laptop syncs first."""

from local_network import CONTROL, Worker, up, verdict
from office import sync

up()
laptop, bob, pest = Worker(), Worker(), Worker()
phone = laptop.restored()
sync(laptop, phone)
phone("contact", "add", "Bob", bob.address).must()
phone("contact", "block", pest.address).must()
phone("group", "create", "friends", "Bob", "--wait").must()
sync(phone, phone)
if CONTROL:
    sync(laptop)
laptop("sign-out").must()
sync(laptop, laptop)
spare = laptop.restored()
sync(spare, spare)
has = [
    [len(device(kind, "list").must().out.splitlines()) for kind in ("contact", "group")] for device in (laptop, spare)
]
verdict(has == [[2, 1]] * 2, f"the laptop and a restored device have [contacts and blocks, groups] {has}")
