"""A device that is restored from a backup sends lost mail again (V10, M1), also a file whose caption had been corrected, since
"its file stays" (CW1). The sender has only that device, and runs any `resend` that `sync` advises. Control: no correction."""

import os
import re
import shutil
from pathlib import Path

from linked_kit import backup, from_backup, history, settle
from local_network import CONTROL, ROOT, Worker, need, run, swarm, swarm_name, verdict, within

members, name = swarm(), swarm_name()
old, reader = Worker(), Worker()
survey = ROOT / "survey.csv"
survey.write_text("well,litres\n" + "".join(f"{well},{os.urandom(8).hex()}\n" for well in range(2000)))
old("send", reader.address, "Survey of Monday" if CONTROL else "Survey of Mnday", "--file", survey, "--wait").must()
if not CONTROL:
    old("correct", history(old, reader.address)[0]["row"], "Survey of Monday", "--wait").must()
new = from_backup(old, backup(old))
settle(new)

for member in members:
    member.stop()
    shutil.rmtree(member.folder / "data")
for member in members:
    member.start()
need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
need(reader.send(reader.address, "a canary", 90), "no send was saved after the loss")

synced = [new("sync", "--timeout", 20) for _ in range(2)]
advised = set(re.findall(r"swarmpost resend (\d+)", "".join(one.err for one in synced)))
codes = [new("resend", row).code for row in advised]
settle(new)
got = reader("fetch", "--timeout", 20).must().lines("message")
words = [line["text"] for line in got if line["from"] == new.address and line["text"]]
need(words == ["Survey of Monday"], f"the caption did not come: {words}")
has_file = any(line["path"] and Path(line["path"]).read_bytes() == survey.read_bytes() for line in got)
verdict(
    has_file,
    f"the reader has the caption, and the file: {has_file}; syncs exited {[one.code for one in synced]}; the advised resends exited {codes}",
)
