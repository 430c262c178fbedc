"""After a loss, a device does not send a message again without the withdrawal that it knows of, which its owner made on another
device that is now switched off. Control: the first device made the withdrawal."""

import shutil

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, run, swarm, swarm_name, verdict, within

members, name = swarm(), swarm_name()
laptop, reader = Worker(), Worker()
phone = linked(laptop)
need(laptop.send(reader.address, "NORTH", 60), "no mail is saved")
settle(laptop, phone)
device = laptop if CONTROL else phone
device("withdraw", history(device, reader.address)[0]["row"], "--wait").must()
settle(phone, laptop)
need(history(laptop, reader.address)[0]["withdrawn"], "the laptop never heard of the withdrawal")
for member in members:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in members:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
need(laptop.send(reader.address, "last", 90), "no send was saved after the loss")
settle(laptop, reader)
standing = [line["text"] for line in history(reader, laptop.address) if line["text"]]
need("last" in standing, "no mail came")
verdict(standing == ["last"], f"these words stand for the reader: {standing}")
