"""A saved message has a long text and a file, which its sender then deletes. The swarm's loss is accepted, and a member that was off
hands the whole message over. Only then does the sender sync, and the reader fetch for the first time. It must see the text once (B3, C10, M1).

--control: the reader has fetched just before the sender's sync.
"""

import shutil
import signal
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, noise, random_file, run, settle

_, _, (away, *burnt) = found()
sender, reader, text = Worker(), Worker(), noise(20_000)
reader("contact", "add", "sender", sender.address).must()
sender("send", reader.address, "-", "--file", random_file(100_000), "--keep-location", "--wait", stdin=text).must()
sender("delete", sender("history", reader.address).must().lines("message")[0]["row"], "--file").must()
number = away.number()
time.sleep(1)
wait_for_all_copies([away, *burnt])
each(lambda one: one.stop(signal.SIGKILL), [away, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
away.start()
shards = len(list(burnt[0].data.glob("groups/*")))
need(within(60, lambda: len(list(away.data.glob("set-aside/*/handed-over"))) == shards), "it did not hand over")
if CONTROL:
    reader.fetch()
for _ in range(2):
    sender("sync")
for _ in range(2):
    reader.fetch()
need(text in reader.shown, "the text did not come")
rows = [(line["id"][:6], (line["file"] or {}).get("state")) for line in reader("history", "sender").lines("message")]
verdict(
    reader.shown == [text], f"fetch printed the text {len(reader.shown)} times, and the history has (ID, file) {rows}"
)
