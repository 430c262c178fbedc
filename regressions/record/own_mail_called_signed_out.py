"""Mail from the device that runs `sign-out` is never printed as from a signed-out one. The control has no sign-out."""

import json
import subprocess
import time
from linked_kit import linked
from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict

up()
writer, reader = Worker(), Worker()
writer("contact", "add", "reader", reader.address).must()
reader("contact", "add", "writer", writer.address).must()
quiet, sent = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}, 0
spawn("--home", reader.home, "--json", "fetch", "--follow", **{**quiet, "stdout": open(ROOT / "out", "w")})
for _ in range(3):
    linked(writer)
    signing = spawn("--home", writer.home, "sync" if CONTROL else "sign-out", **quiet)
    while signing.poll() is None:
        sent += writer.send("reader", f"report {sent}")
    need(signing.returncode == 0, "the sign-out failed")
time.sleep(3)
got = [line for line in map(json.loads, (ROOT / "out").read_text().splitlines()) if line["type"] == "message"]
need(got, "nothing arrived")
wrong = sum(line["doubt"] == "signed_out" for line in got)
verdict(not wrong, f"{wrong} of {len(got)} messages from the device that stays were printed as signed_out")
