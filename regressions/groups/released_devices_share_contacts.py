"""Contacts and blocks that the last release never synced reach the worker's other devices after the upgrade. A name that two
devices had for different people leads to neither. Promises: W24, W26. Control: there is one old device."""

from local_network import CONTROL, NET, Worker, run, verdict
from releases import up_old, upgrade
from teams import sync

up_old()
laptop, amina, mother, other, pest = (Worker() for _ in range(5))
phone = laptop if CONTROL else laptop.restored()
run("local", "down", "--dir", NET).must()
laptop("contact", "add", "Amina", amina.address).must()
laptop("contact", "add", "Mum", mother.address).must()
phone("contact", "block", pest.address).must()
if not CONTROL:
    phone("contact", "add", "Mum", other.address).must()
upgrade()
new = laptop.restored()
sync(laptop, phone, laptop, new)
pest.send(laptop.address, "unwanted")
wrong = []
for device in laptop, phone, new:
    device.send("Amina", "hello")
    found = amina.fetch(), device.fetch(), device.send("Mum", "private")
    if found != (["hello"], [], CONTROL):
        wrong.append(found)
    amina.shown.clear()
verdict(not wrong, f"what Amina read, what the device read, and whether `Mum` was taken: {wrong}")
