"""A saved message has a long text and a file, which its sender then deletes. `accept-loss` gives up one damaged part of it, and its head survives.
The sender must be told. It sends the text again, and the reader, who then fetches for the first time, must get it (M1, B6).

--control: the reader has fetched once before the sender's sync.
"""

import shutil

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, flip, found, noise, random_file, run

_, _, members = found()
sender, reader, text = Worker(), Worker(), noise(20_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "-", "--file", random_file(100_000), "--keep-location", "--wait", stdin=text).must()
sender("delete", sender("history", reader.address).must().lines("message")[0]["row"], "--file").must()
need(Worker().send(reader.address, "after"), "a send was not saved")
each(Machine.stop, members)
for member in members:
    flip(*member.largest_entry())
    shutil.rmtree(member.data / "index")
each(Machine.start, members)
need(within(60, lambda: "accept the loss" in run("network", "status").out), "the status did not name the damage")
# The status asks for it twice.
need(
    within(
        60,
        lambda: run("network", "accept-loss", "swarm1", "--yes") and not run("network", "status", "--wait", "3s").code,
    ),
    "no loss was accepted",
)
if CONTROL:
    reader.fetch()
is_told = any("lost by the network" in sender("sync").err for _ in range(2))
sender("send", reader.address, "-", "--wait", stdin=text).must()
has_come = within(8, lambda: text in reader.fetch())
need("after" in reader.shown, "the shard never served again")
rows = [
    (len(line["text"]), (line.get("file") or {}).get("state")) for line in reader("history", "sender").lines("message")
]
again = text in reader.restored().fetch()
verdict(
    is_told and has_come,
    f"the sender was told: {is_told}; the reader got the text: {has_come}; its history has (characters, file) {rows}; a new device gets it: {again}",
)
