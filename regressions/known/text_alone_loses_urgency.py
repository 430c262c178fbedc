"""An urgent message with a file is saved, and its sender deletes the file. The swarm is lost, so the text goes again alone.
It must still be urgent for its reader (docs/worker/lost-mail.md; M1).

--control: the file is not deleted.
"""

from burning import burn
from local_network import CONTROL, Worker, need, swarm, verdict
from rig import random_file

members = swarm()
sender, reader = Worker(), Worker()
reader("contact", "add", "sender", sender.address).must()
sender(
    "send", reader.address, "evacuate", "--urgent", "--file", random_file(100_000), "--keep-location", "--wait"
).must()
if not CONTROL:
    sender("delete", sender("history", reader.address).must().lines("message")[0]["row"], "--file").must()
burn(members)
for _ in range(2):
    sender("sync")
got = reader("fetch").must().lines("message")
need([line["text"] for line in got] == ["evacuate"], "the text did not come")
verdict(got[0]["urgent"], f"the urgent text came again with urgent = {got[0]['urgent']}")
