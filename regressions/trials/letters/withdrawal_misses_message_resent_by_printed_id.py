"""`withdraw` that exits with 0 takes the message back (CW2), also from a second device that has sent it again under its
printed ID (W6). The reader shows the two as one. Control: the second device has synced before it sends."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
first, reader = Worker(), Worker()
second = linked(first)
settle(first, second)
printed = first("send", reader.address, "NORTH", "--wait").must().lines("sent")[0]["id"]
if CONTROL:
    settle(first, second)
row = second("send", reader.address, "NORTH", "--id", printed, "--wait").must().lines("sent")[0]["row"]
code = second("withdraw", row, "--wait").code
settle(first, second, reader)
theirs = history(reader, first.address)
need(theirs, "no mail came")
verdict(
    code != 0 or theirs[0]["withdrawn"],
    f"`withdraw --wait` exited with {code}, and the reader has {theirs[0]['text']!r}",
)
