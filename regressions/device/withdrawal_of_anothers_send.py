"""Two devices queue one alert, and the second withdraws it before it hears that the first has sent it. Once it has heard,
`withdraw` reaches the reader. Control: the second device withdraws only then."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
first, reader = Worker(), Worker()
second = linked(first)
settle(first, second)
alert = "send", reader.address, "NORTH", "--id", "alert"
withdrawal = "withdraw", "--to", reader.address, "--id", "alert"
first(*alert, "--wait").must()
second(*alert, "--timeout", 0).must()
if not CONTROL:
    second(*withdrawal, "--timeout", 0).must()
settle(first, second)
second(*withdrawal, "--wait").must()
settle(reader)
theirs = history(reader, first.address)
need(theirs, "no mail came")
verdict(theirs[0]["withdrawn"], f"`withdraw --wait` exited with 0, and the reader has {theirs[0]['text']!r}")
