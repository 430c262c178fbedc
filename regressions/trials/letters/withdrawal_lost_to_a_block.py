"""A withdrawn message shows no words (CW2), also if its withdrawal came while its author was blocked. At the latest it does
once the block has ended and the author has withdrawn it again. Control: there is no block."""

from linked_kit import history, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
reader("contact", "add", "Amina", sender.address).must()
row = sender("send", reader.address, "Take the NORTH road", "--wait").must().lines("sent")[0]["row"]
need(reader.fetch(), "the message did not come")
if not CONTROL:
    reader("contact", "block", "Amina").must()
sender("withdraw", row, "--wait").must()
settle(reader)
if not CONTROL:
    reader("contact", "unblock", "Amina").must()
again = sender("withdraw", row, "--wait")
settle(reader)
theirs = history(reader, sender.address)[0]
verdict(
    theirs["withdrawn"], f"the second `withdraw --wait` exited with {again.code}, and the reader has {theirs['text']!r}"
)
