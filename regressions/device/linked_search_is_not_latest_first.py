"""`search` gives the latest first. A laptop answers 60 reports, and links a phone, which must find that answer first too.

In the control, the answer is sent after the link.
"""

import json

from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
laptop, bob = Worker(), Worker()
laptop("contact", "add", "Bob", bob.address).must()
lines = [json.dumps({"to": laptop.address, "text": f"report {number}"}) for number in range(60)]
bob("send", "--json-lines", "--wait", stdin="\n".join(lines)).must()
laptop("fetch").must()
early = linked(laptop) if CONTROL else None
settle(laptop, early or laptop)
need(laptop.send("Bob", "report received"), "the answer was not saved")
phone = early or linked(laptop)
settle(laptop, phone)
found = [line["text"] for line in phone("search", "report").lines("message")]
verdict(
    found[0] == "report received", f"{found[0]!r} is first of {len(found)}; the answer: {'report received' in found}"
)
