"""`fetch` prints the text of a note to oneself whose file was deleted first. Promise: W10, W36. Control: it is not deleted."""

import os

from local_network import CONTROL, ROOT, Worker, up, verdict

up()
worker = Worker()
(ROOT / "survey").write_bytes(os.urandom(50_000))
row = worker("send", worker.address, "the survey", "--file", ROOT / "survey", "--wait").must().lines("sent")[0]["row"]
if not CONTROL:
    worker("delete", row, "--file").must()
verdict(worker.fetch() == ["the survey"], f"`fetch` printed {worker.shown}")
