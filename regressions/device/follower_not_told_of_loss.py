"""After `accept-loss`, a reader who runs `fetch --follow` is told that mail was given up: by the follower, or at the latest by
the next `fetch`. Promise: C9. Control: the reader is not following, and runs `fetch` afterwards."""

import shutil
import time

from device_kit import Listener, objects
from local_network import CONTROL, Worker, need, run, swarm, swarm_name, verdict, within

members = swarm()
sender, reader = Worker(), Worker()
name, follower = swarm_name(), Listener(reader, "fetch", "--follow")
need(sender.send(reader.address, "before") and within(10, follower.texts), "no mail before the fault")
if CONTROL:
    follower.stop()
for member in members:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in members:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
need(sender.send(reader.address, "after", 90), "no send was saved after the loss")
if not CONTROL:
    need(within(100, lambda: "after" in follower.texts()), "the follower got no mail after the loss")
    time.sleep(10)
    follower.stop()
notices = follower.err + objects(reader("fetch").must().err)
losses = reader("status").must().lines("status")[0]["losses"]
told = sum(line["type"] == "loss" for line in notices)
verdict(
    told > 0, f"`loss` notices from the follower and the next fetch: {told}; the device itself has counted {losses}"
)
