"""A swarm's loss is accepted while one member is off. The sender has deleted the file of a saved message.
The member then returns with the whole message. Its file must reach the reader (M5, B6), who has fetched nothing so far.

--control: the sender does not sync before the member returns.
"""

import shutil
import signal

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, random_file, run, settle

_, _, (away, *burnt) = found()
sender, reader, file = Worker(), Worker(), random_file(100_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "the survey", "--file", file, "--keep-location", "--wait").must()
row = sender("history", reader.address).must().lines("message")[0]["row"]
sender("delete", row, "--file").must()
number = away.number()
wait_for_all_copies([away, *burnt])
each(lambda one: one.stop(signal.SIGKILL), [away, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
for _ in range(0 if CONTROL else 2):
    sender("sync")
away.start()
shards = len(list(burnt[0].data.glob("groups/*")))
need(within(60, lambda: len(list(away.data.glob("set-aside/*/handed-over"))) == shards), "it did not hand over")
shown = [line for _ in range(2) for line in reader("fetch").lines("message")]
need(shown, "not even the caption came")
has_file = any(path.is_file() and path.read_bytes() == file.read_bytes() for path in reader.home.rglob("*.bin"))
verdict(
    has_file,
    f"every log is marked handed-over; the reader got {[line['text'] for line in shown]}, and the file: {has_file}",
)
