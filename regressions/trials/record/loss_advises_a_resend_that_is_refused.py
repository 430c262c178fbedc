"""After a loss, `sync` says that a message may have expired only if it is over 15 days old, and `resend` then sends it (M9).
Here a text of a few seconds, which its owner corrected on their phone, is lost. The reader gets the words that stand, so the
laptop must not advise a `resend` that it then refuses. Control: the laptop made the correction."""

import re
import shutil

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, run, swarm, swarm_name, verdict, within

members, name = swarm(), swarm_name()
laptop, reader = Worker(), Worker()
phone = linked(laptop)
need(laptop.send(reader.address, "NORTH", 60), "no mail is saved")
settle(laptop, phone)
device = laptop if CONTROL else phone
device("correct", history(device, reader.address)[0]["row"], "SOUTH", "--wait").must()
settle(phone, laptop)
need(history(laptop, reader.address)[0]["superseded"], "the laptop never heard of the correction")

for member in members:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in members:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
need(reader.send(reader.address, "a canary", 90), "no send was saved after the loss")

phone("sync", "--timeout", 20)
synced = [laptop("sync", "--timeout", 20) for _ in range(2)]
settle(phone, reader)
standing = [line["text"] for line in history(reader, laptop.address) if line["text"]]
need(standing == ["SOUTH"], f"the reader has {standing}")
advised = sorted(set(re.findall(r"swarmpost resend (\d+)", "".join(one.err for one in synced))))
codes = [laptop("resend", row).code for row in advised]
verdict(
    not any(codes),
    f"the reader has {standing}; the laptop's syncs exited {[one.code for one in synced]} and advised resending rows {advised}, which exited {codes}",
)
