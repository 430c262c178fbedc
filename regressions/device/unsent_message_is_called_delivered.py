"""A message that never left is not "Delivered", even in a home that has gone back to a copy. Control: the copy is up to date."""

from linked_kit import history
from local_network import CONTROL, Worker, need, up, verdict
from office import copy_of

up()
sender, reader = Worker(), Worker()
reader("contact", "add", "Amina", sender.address).must()
need(sender.send(reader.address, "one", 60), "no mail is saved")
copy = copy_of(sender)
need(sender.send(reader.address, "two", 60), "no mail is saved")
sender = copy_of(sender) if CONTROL else copy
sender("cancel", sender("send", reader.address, "unsent", "--timeout", 0).must().lines("sent")[0]["row"]).must()
need(sender.send(reader.address, "three", 60), "no mail is saved")
reader("sync").must()
need(reader.send("Amina", "thanks", 60), "no answer is saved")
sender("sync").must()
receipts = {line["text"]: line["receipt"] for line in history(sender, reader.address)}
need(receipts["three"] == "delivered", f"no receipt came: {receipts}")
verdict(receipts["unsent"] is None, f"the receipts are {receipts}")
