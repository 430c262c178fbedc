"""A swarm loses three saved texts, of which the second is long. docs/worker/lost-mail.md: "A sender's lost texts go in their order,
ahead of that sender's new ones." Control: no swarm is lost."""

import base64
import os

from burning import burn
from local_network import CONTROL, Worker, swarm, verdict

members = swarm()
sender, reader = Worker(), Worker()
for text in "1", "2" + base64.b64encode(os.urandom(150_000)).decode(), "3":
    sender("send", reader.address, "-", "--wait", stdin=text).must()
if not CONTROL:
    burn(members)
sender("send", reader.address, "4", "--wait").must()
sender("sync").must()
order = [line["text"][0] for line in sorted(reader("fetch").lines("message"), key=lambda line: line["row"])]
verdict(order == list("1234"), f"by row, the reader has {order}")
