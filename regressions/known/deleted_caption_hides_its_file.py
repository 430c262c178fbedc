"""A swarm's loss is accepted while one member is off. The sender has deleted the file of a saved message, so its caption goes again alone.
The reader deletes that. The member then returns with the file, which the reader has never had and must get (M5, B6).

--control: the reader keeps the caption.
"""

import shutil
import signal

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, random_file, run, settle

_, _, (away, *burnt) = found()
sender, reader, file = Worker(), Worker(), random_file(100_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "the survey", "--file", file, "--keep-location", "--wait").must()
sender("delete", sender("history", reader.address).must().lines("message")[0]["row"], "--file").must()
number = away.number()
each(lambda one: one.stop(signal.SIGKILL), [away, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
need(within(60, lambda: sender("sync") and "the survey" in reader.fetch()), "the caption did not come")
if not CONTROL:
    reader("delete", reader("history", "sender").must().lines("message")[0]["row"]).must()
away.start()
shards = len(list(burnt[0].data.glob("groups/*")))
need(within(60, lambda: len(list(away.data.glob("set-aside/*/handed-over"))) == shards), "it did not hand over")


def has_file() -> bool:
    reader.fetch()
    return any(path.is_file() and path.read_bytes() == file.read_bytes() for path in reader.home.rglob("*.bin"))


verdict(within(20, has_file), f"every log is marked handed-over; the reader got {reader.shown}")
