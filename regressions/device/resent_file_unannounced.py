"""In low-data mode, a file that expired unfetched and is sent again under its --id is announced by `fetch`, whose last word on it was `lost`.
Promise: C10 (a reader for whom the first copy expired "gets the second"), F10, W10. Control: it is sent again under a new --id."""

import os

from device_kit import objects
from local_network import CONTROL, ROOT, Worker, need, run, up, verdict, within

up()
run("network", "set", "--retention", "20s", "--yes").must()
sender, reader = Worker(), Worker()
reader("low-data", "on").must()
(ROOT / "map.bin").write_bytes(os.urandom(50_000))


def send(label):
    return sender("send", reader.address, "the map", "--file", ROOT / "map.bin", "--id", label, "--wait").must()


def states():
    return [line["file"]["state"] for line in objects(reader("fetch").must().out)]


send("map")
need(states() == ["waiting"], "the file does not wait")
need(within(60, lambda: states() == ["lost"]), "the file did not expire")
send("other" if CONTROL else "map")
told = states()
need(reader("history", "--waiting").lines("message"), "the second copy does not wait")
need(
    within(60, lambda: told.extend(states()) or not reader("history", "--waiting").lines("message")),
    "the second copy did not expire",
)
verdict(
    told[:1] == ["waiting"] and "lost" in told,
    f"the resend was saved, waited, and expired; of all that `fetch` printed {told}",
)
