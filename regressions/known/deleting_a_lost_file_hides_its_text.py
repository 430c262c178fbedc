"""A saved message has a long text and a file. Its reader has only its head when the swarm is lost, sees the file called lost, and clears it with
`delete --file`, which "removes only its file". The sender stores the message again. The reader must get its text (M1, W36, B6).

--control: the reader does not delete the file.
"""

from burning import burn
from local_network import CONTROL, Worker, need, swarm, verdict, within
from rig import noise, random_file

members = swarm()
sender, reader, text = Worker(), Worker(), noise(20_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "-", "--file", random_file(400_000), "--keep-location", "--wait", stdin=text).must()
reader("low-data", "on").must()
need(reader("fetch").must().lines("preview"), "the message was not held")
reader("low-data", "off").must()
burn(members)
reader.fetch()
[line] = reader("history", "sender").lines("message")
need(line["file"]["state"] == "lost", "the file was not called lost")
code = None if CONTROL else reader("delete", line["row"], "--file").code
for _ in range(2):
    sender("sync")
need(text in reader.restored().fetch(), "the text was not stored again")
has_come = within(8, lambda: text in reader.fetch())
kept = [(len(line["text"]), (line["file"] or {}).get("state")) for line in reader("history", "sender").lines("message")]
verdict(
    has_come, f"`delete --file` exits {code}; the reader got the text: {has_come}; it has (characters, file) {kept}"
)
