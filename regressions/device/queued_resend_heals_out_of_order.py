"""A swarm loses three saved texts while a repeat of the first, under its --id, waits in the outbox. docs/worker/lost-mail.md:
"A sender's lost texts go in their order, ahead of that sender's new ones." Control: no swarm is lost."""

from burning import burn
from local_network import CONTROL, Worker, swarm, verdict

members = swarm()
sender, reader = Worker(), Worker()
for text in "123":
    sender("send", reader.address, text, "--id", text, "--wait").must()
if not CONTROL:
    burn(members)
for text in "41":
    sender("send", reader.address, text, "--id", text, "--timeout", 0).must()
sender("sync").must()
verdict(reader.fetch() == list("1234"), f"the reader has {reader.shown}")
