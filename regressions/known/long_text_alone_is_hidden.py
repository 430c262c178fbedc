"""A saved message has a long text and a file. Its reader, in low-data mode, has only its head when the swarm is lost. Its sender has
deleted the file, so the "text goes alone" (docs/worker/lost-mail.md). The reader must get that text (M1, B6, C9).

--control: the reader has fetched nothing before the loss.
"""

from burning import burn
from local_network import CONTROL, Worker, need, swarm, verdict, within
from rig import noise, random_file

members = swarm()
sender, reader, text = Worker(), Worker(), noise(20_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "-", "--file", random_file(400_000), "--keep-location", "--wait", stdin=text).must()
sender("delete", sender("history", reader.address).must().lines("message")[0]["row"], "--file").must()
if not CONTROL:
    reader("low-data", "on").must()
    need(reader("fetch").must().lines("preview"), "the message was not held")
    reader("low-data", "off").must()
burn(members)
for _ in range(2):
    sender("sync")
need(text in reader.restored().fetch(), "the text was not stored again")
has_come = within(8, lambda: text in reader.fetch())
kept = [
    (len(line["text"]), (line.get("file") or {}).get("state")) for line in reader("history", "sender").lines("message")
]
verdict(
    has_come, f"the swarm has the text again; the reader got it: {has_come}; its history has (characters, file) {kept}"
)
