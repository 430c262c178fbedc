"""A sent file is deleted, and its swarm is lost. Told that the file is lost, the sender sends it
again under its --id. If that is called saved, the reader must get the file (C1, C38, M1).

--control: the file is not deleted.
"""

import json
import os
from pathlib import Path

from burning import burn
from linked_kit import history
from local_network import CONTROL, ROOT, Worker, swarm, verdict

members = swarm()
ann, bob = Worker(), Worker()
(ROOT / "survey.bin").write_bytes(data := os.urandom(50_000))
send = "send", bob.address, "the survey", "--file", ROOT / "survey.bin", "--id", "survey-17", "--wait"
sent = json.loads(ann(*send).must().out)
if not CONTROL:
    ann("delete", sent["row"], "--file").must()
burn(members)
told = [(done.code, done.err.strip()) for done in (ann("sync"), ann("sync"))]
again = ann(*send)
ann("sync")
got = bob("fetch").must().lines("message")
has_file = any(line.get("path") and Path(line["path"]).read_bytes() == data for line in got)
own = [(line["state"], line["file"] and line["file"]["state"]) for line in history(ann, bob.address)]
verdict(
    again.code != 0 or has_file,
    f"sync said {told}; the resend exits {again.code} {again.err.strip()}, and shows as {own}; the reader has {[(one['text'], one['file']) for one in got]}",
)
