"""Contacts and blocks of earlier releases reach the worker's other devices after the upgrade. A name that two devices had for
different people leads to neither. Promises: W24, W26. Control: there is one old device."""

import os

import local_network
from local_network import CONTROL, PROGRAM, Worker, need, up, verdict
from teams import sync

up()
wrong = []
for release in "0_2", "0_3", "0_4":
    need(os.environ.get(f"SWARMPOST_{release}"), f"$SWARMPOST_{release} is not set")
    local_network.PROGRAM = os.environ[f"SWARMPOST_{release}"]
    laptop, amina, mother, other, pest = (Worker() for _ in range(5))
    laptop("contact", "add", "Amina", amina.address).must()
    laptop("contact", "add", "Mum", mother.address).must()
    phone = laptop if CONTROL else laptop.restored()
    phone("contact", "block", pest.address).must()
    if not CONTROL:
        phone("contact", "add", "Mum", other.address).must()
    local_network.PROGRAM = PROGRAM
    new = laptop.restored()
    sync(laptop, phone, laptop, new)
    pest.send(laptop.address, "unwanted")
    for device in laptop, phone, new:
        device.send("Amina", "hello")
        found = amina.fetch(), device.fetch(), device.send("Mum", "private")
        if found != (["hello"], [], CONTROL):
            wrong.append((release, found))
        amina.shown.clear()
verdict(not wrong, f"what Amina read, what the device read, and whether `Mum` was taken: {wrong}")
