"""Contacts and blocks reach a worker's other device, in both directions. Promise: W26. Control: there is one device."""

from local_network import CONTROL, Worker, up, verdict
from teams import sync

up()
laptop, amina, jonas, pest = (Worker() for _ in range(4))
phone = laptop if CONTROL else laptop.restored()
phone("contact", "add", "Amina", amina.address).must()
sync(phone, laptop)
laptop.send("Amina", "from the laptop")
laptop("contact", "add", "Jonas", jonas.address).must()
laptop("contact", "block", pest.address).must()
sync(laptop, phone)
phone.send("Jonas", "from the phone")
pest.send(laptop.address, "unwanted")
read = [worker.fetch() for worker in (amina, jonas, phone)]
verdict(read == [["from the laptop"], ["from the phone"], []], f"Amina, Jonas and the phone read {read}")
