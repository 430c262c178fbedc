"""A courier's files show no text, name or mailbox, and no amount of mail (CO1, CO2, CO9). Mail that expires unread says so, and `resend`
sends it once (RC4). It needs regressions/kit."""

import json
import random
import time

from linked_kit import history
from local_network import ROOT, Worker, group, run, up, verdict

up()
sender, driver, idle, busy = (Worker() for _ in range(4))
wrong, texts = [], [f"SECRETWORD{n} " + random.randbytes(300).hex() for n in range(300)]


def expect(held, what):
    held or wrong.append(what)


def batch(worker, to, texts, *more):
    worker(
        "send", "--json-lines", *more, stdin="".join(json.dumps({"to": to, "text": text}) + "\n" for text in texts)
    ).must()


def key(address):
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(letter):05b}" for letter in address[3:])
    return int(bits[: len(bits) // 8 * 8], 2).to_bytes(len(bits) // 8, "big")[8:24]


group("SECRETTEAM", sender, [busy])
idle("sync").must()
batch(sender, busy.address, texts, "--wait"), batch(sender, "SECRETTEAM", texts[:50], "--wait")
sizes = {}
for name, worker in ("idle", idle), ("busy", busy):
    worker("courier", "pack", ROOT / name, "--size", 2).must()
    driver("courier", "carry", ROOT / name, "--out", ROOT / "back").must()
    contents = [(ROOT / name).read_bytes(), (ROOT / "back" / name).read_bytes()]
    sizes[name] = [len(content) for content in contents]
    secrets = [b"SECRET", *(form for one in (sender, worker) for form in (one.address.encode(), key(one.address)))]
    expect(not any(secret in content for secret in secrets for content in contents), f"CO9 {name}")
expect(all(abs(a - b) < 200 for a, b in zip(*sizes.values(), strict=False)), "CO2")
opened = busy("courier", "open", ROOT / "back" / "busy").must()
expect(len(opened.lines("message")) == 350 or opened.lines("opened")[0]["has_more"], "CO3")

batch(busy, idle.address, texts, "--timeout", "0")
packed = []
while busy("outbox").lines("message") and len(packed) < 6:
    packed += [busy("courier", "pack", ROOT / "busy", "--size", 2).must().lines("packed")[0]["messages"]]
    expect(b"SECRET" not in (ROOT / "busy").read_bytes(), "CO9 sends")
    driver("courier", "carry", ROOT / "busy", "--out", ROOT / "back").must()
    busy("courier", "open", ROOT / "back" / "busy").must()
expect(max(packed) <= 256 and idle.fetch() == texts, "CO1 CO5")

run("network", "set", "--retention", "25s", "--yes").must()
time.sleep(3)
away, there = Worker(), Worker()
there.send(sender.address, "tells the sender the retention"), sender.fetch()
for worker in away, there:
    sender("send", worker.address, "urgent", "--urgent", "--wait").must(), sender.send(worker.address, "plain")
there.fetch()


def receipts(worker):
    return [line["receipt"] for line in history(sender, worker.address) if line["state"] == "saved"]


expect(receipts(away) == receipts(there) == [None, None], "RC2 RC4 early")
time.sleep(40)
sender("sync")
expect(receipts(away) == ["expired", None], f"RC4 {receipts(away)}")
for worker in away, there:
    row = next(line["row"] for line in history(sender, worker.address) if line["text"] == "urgent")
    sender("resend", row).must(), sender("resend", row), sender("sync").must()
    expect(worker.fetch().count("urgent") == 1, f"RC4 once {worker.shown}")
    worker.send(sender.address, "answer"), sender.fetch()
    expect(receipts(worker)[0] == "delivered", f"RC1 {receipts(worker)}")
    expect(
        (receipts(worker)[1] == "delivered") == ("plain" in worker.shown),
        f"RC4 plain {receipts(worker)} {worker.shown}",
    )
verdict(not wrong, f"wrong: {wrong}; sizes {sizes}; packed {packed}")
