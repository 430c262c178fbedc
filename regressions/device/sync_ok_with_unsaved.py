"""`sync` never exits 0 while a message in the outbox is unsaved, also if the chat page is open on the home. The recipient's mailbox
is full throughout, the link is slow, and each sync has a photo to fetch. Promise: W15, W1, B4. Control: the page is not open."""

import os
import random
import time
from collections import Counter

from device_kit import Link, Listener, finish, noise, start
from local_network import CONTROL, ROOT, Worker, each, need, run, up, verdict, within

up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
filler, full = Worker(), Worker()
(ROOT / "filling").write_bytes(os.urandom(900_000))
filler("send", full.address, "--file", ROOT / "filling", "--wait").must()
need(
    within(60, lambda: any(not filler.send(full.address, noise(7900), 2) for _ in range(30))),
    "the mailbox never filled",
)


def syncs(number: int) -> list[int]:
    worker, friend, link = Worker(), Worker(), Link(rate=12_000, up_rate=4000)
    need(worker("send", full.address, noise(7900), "--wait", "--timeout", 3).code in (3, 4), "the send was saved")
    if not CONTROL:
        page = Listener(worker, "ui", env=link.env)
        need(within(10, lambda: page.out), "the page did not open")
    codes, deadline = [], time.monotonic() + 45
    while time.monotonic() < deadline:
        (ROOT / f"photo{number}").write_bytes(os.urandom(random.randrange(30_000, 110_000)))
        friend("send", worker.address, "--file", ROOT / f"photo{number}", "--wait").must()
        codes.append(finish(start(worker, "sync", env=link.env)).code)
    need(len(worker("outbox").must().lines("message")) == 1, "the message left the outbox")
    return codes


codes = Counter(code for some in each(syncs, range(6)) for code in some)
verdict(
    not codes[0],
    f"{codes[0]} of {sum(codes.values())} syncs exited with 0 while their message was unsaved; all codes: {dict(codes)}",
)
