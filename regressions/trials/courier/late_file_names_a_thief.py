"""A signed-out device's mail does not bear its owner's name, by courier too (CO13), in whatever order files come (CO5).

The office signs a stolen phone out, and the thief writes. One file has both the word of the sign-out and the thief's text.
It is opened after the next trip's file, by when both have expired in the swarm. Control: the files are opened in order.
"""

import time

from camp import carry, pack, take
from local_network import CONTROL, Worker, need, run, up, verdict, within
from office import copy_of

RETENTION, LURE = 15, "Come to the bridge tonight"

up()
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
office, worker = Worker(), Worker()
worker("contact", "add", "office", office.address).must()
office("contact", "add", "worker", worker.address).must()
need(office.send("worker", "hello") and "hello" in worker.fetch(), "the two never spoke")
worker("sync").must()
thief = copy_of(office)
office("sign-out").must()
office("sync").must()
thief("send", worker.address, LURE, "--urgent", "--wait").must()
files = carry(office, pack(worker, "--size", 2))
time.sleep(RETENTION)
need(within(120, lambda: LURE not in worker.restored().fetch()), "the text never expired")
files += carry(office, pack(worker, "--size", 2))

lines = [line for file in files[:: 1 if CONTROL else -1] for line in take(worker, file).lines("message")]
seen = [{key: line[key] for key in ("from_name", "doubt", "urgent")} for line in lines if line["text"] == LURE]
need(seen or not CONTROL, "the first file lacks the thief's text")
verdict(all(it["doubt"] and not it["urgent"] for it in seen), f"the thief's text was shown as {seen}")
