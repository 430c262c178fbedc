"""A send that ends with exit 4 prints its `id`, and says that "sending it again with the same --id is safe". Doing so must
not show the message twice (refusing it with exit 2 is right too). Promise: B3, C10. Control: the first send has an --id of its own."""

from device_kit import Link, finish, start
from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
words = "send", reader.address, "pay the driver 200", "--wait"
first = finish(start(sender, *words, "--timeout", 2, *(("--id", "mine") if CONTROL else ()), env=Link(allowance=0).env))
need(first.code == 4, f"the send on a dead link exited with {first.code}")
printed = first.lines("sent")[0]["id"]
again = sender(*words, "--id", printed)
need(again.code in (0, 2), f"the second send exited with {again.code}")
sender("sync").must()
shown = [(line["from"], line["id"]) for line in reader("fetch").must().lines("message")]
need(shown, "nothing arrived")
verdict(
    len(shown) == 1,
    f"the resend exited with {again.code}; the reader was shown {len(shown)} messages, under {len(set(shown))} sender and ID",
)
