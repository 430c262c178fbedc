"""A linked device's history has a dropped message that had a file. `fetch --after start` gives all the mail that a home holds,
so it must give that message's text. N2904.

--control: the message has no file.
"""

import os

from linked_kit import history, linked, settle
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, laptop, file = Worker(), Worker(), ROOT / "map.bin"
laptop("contact", "add", "sender", sender.address).must()
file.write_bytes(os.urandom(100_000))
sender("send", laptop.address, "The map", *["--file", file, "--keep-location"] * (not CONTROL), "--wait").must()
laptop("sync").must()
laptop("drop").must()
phone = linked(laptop)
settle(phone)
need(history(phone, "sender"), "the history did not come")
has_text = "The map" in phone("fetch", "--after", "start").must().out
verdict(has_text, f"a reader from the start gets the text: {has_text}")
