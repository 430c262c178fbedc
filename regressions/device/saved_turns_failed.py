"""N1101: a message that was saved and read turns `failed` when it is sent again, after it expired and another device used its ID."""

import time

from local_network import CONTROL, Worker, need, run, up, verdict

up()
run("network", "set", "--retention", "3s", "--yes").must()
phone, reader = Worker(), Worker()
laptop = phone.restored()
phone("send", reader.address, "first", "--id", "report", "--wait").must()
need("first" in reader.fetch(), "the first text did not arrive")
time.sleep(8)
run("network", "set", "--retention", "1h").must()
if not CONTROL:
    laptop("send", reader.address, "second", "--id", "report", "--wait").must()
again = phone("send", reader.address, "first", "--id", "report", "--wait")
states = [line["state"] for line in phone("history", reader.address).must().lines("message")]
verdict(states == ["saved"], f"the resend exited {again.code}, and history calls the text that was read {states}")
