"""The phone signs the laptop out, gains a contact and a group, and is lost. The laptop runs `sign-out --phrase`. It must have
both, and the phone must read no more of the group. Control: the laptop is restored first."""

from local_network import CONTROL, Worker, need, run, up, verdict
from office import sync

up()
laptop, bob = Worker(), Worker()
phrase = run("--home", laptop.home, "phrase").must().out
phone = laptop.restored()
sync(laptop, phone)
phone("sign-out").must()
phone("contact", "add", "Bob", bob.address).must()
bob("group", "create", "team", laptop.address, "--wait").must()
sync(phone, phone, bob, phone)
if CONTROL:
    laptop = laptop.restored()
    sync(laptop)
laptop("sign-out", "--phrase", stdin=phrase).must()
sync(laptop, laptop, bob, bob, laptop)
spare = laptop.restored()
sync(spare, spare)
names = [[line["name"] for line in device("contact", "list").must().lines("contact")] for device in (laptop, spare)]
need(bob.send("team", "secret"), "the post was not saved")
reads = ["secret" in device.fetch() for device in (laptop, spare, phone)]
verdict(names == [["Bob"]] * 2 and reads == [True, True, False], f"contacts: {names}; who reads the group: {reads}")
