"""A file in `downloads` that the worker has edited is theirs, and stays ("An edited one stays", `Client::remove_copies`).
Here they fill in a form where it lies, queue it for the wrong person, and cancel and delete that message.
Promise: W21, W9. Control: the cancelled message is not deleted."""

import os
from pathlib import Path

from local_network import CONTROL, ROOT, Worker, up, verdict

up()
office, worker, wrong = Worker(), Worker(), Worker()
(ROOT / "survey.csv").write_text("village,households\n")
office("send", worker.address, "please fill this in", "--file", ROOT / "survey.csv", "--wait").must()
form = Path(worker("fetch").must().lines("message")[0]["path"])
with form.open("a") as file:
    file.writelines(f"{os.urandom(4).hex()},{number}\n" for number in range(2000))
work = form.read_bytes()
row = worker("send", wrong.address, "--file", form, "--timeout", 0).must().lines("sent")[0]["row"]
worker("cancel", row).must()
said = "" if CONTROL else (lambda done: done.out + done.err)(worker("delete", row).must()).strip()
is_kept = form.exists() and form.read_bytes() == work
verdict(
    is_kept,
    f"the worker's own {len(work)} bytes, which were never sent, "
    + ("are there" if is_kept else f"are gone from the device; delete said {said}"),
)
