"""A saved file that the network loses reaches its reader once its sender's devices have synced (M1), also if its caption was
corrected, since "its file stays" (CW1). Here the laptop sent the file, and its owner mended the caption on the phone.
Both devices connect after the loss, and the sender runs any `resend` that `sync` advises. Control: the laptop mends the caption."""

import os
import re
import shutil
from pathlib import Path

from linked_kit import history, linked, settle
from local_network import CONTROL, ROOT, Worker, need, run, swarm, swarm_name, verdict, within

members, name = swarm(), swarm_name()
laptop, reader = Worker(), Worker()
phone = linked(laptop)
survey = ROOT / "survey.csv"
survey.write_text("well,litres\n" + "".join(f"{well},{os.urandom(8).hex()}\n" for well in range(2000)))
laptop("send", reader.address, "Survey of Mnday", "--file", survey, "--wait").must()
settle(laptop, phone)
device = laptop if CONTROL else phone
device("correct", history(device, reader.address)[0]["row"], "Survey of Monday", "--wait").must()
settle(phone, laptop)
need(history(laptop, reader.address)[0]["superseded"], "the laptop never heard of the correction")

for member in members:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in members:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
need(reader.send(reader.address, "a canary", 90), "no send was saved after the loss")

synced = [one("sync", "--timeout", 20) for one in (laptop, phone, laptop, phone)]
advised = set(re.findall(r"swarmpost resend (\d+)", synced[0].err + synced[2].err))
resent = [laptop("resend", row) for row in advised]
settle(laptop, phone)
got = reader("fetch", "--timeout", 20).must().lines("message")
words = [line["text"] for line in got if line["from"] == laptop.address and line["text"]]
need(words == ["Survey of Monday"], f"the correction did not come: {words}")
has_file = any(line["path"] and Path(line["path"]).read_bytes() == survey.read_bytes() for line in got)
answers = [f"exit {one.code} {' '.join(one.err.split())[-160:]}" for one in resent]
verdict(
    has_file,
    f"the reader has the caption, and the file: {has_file}; syncs exited {[one.code for one in synced]}; the advised resend: {answers}",
)
