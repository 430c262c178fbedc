"""Another program fills one member's disk, in the smallest network with the default of 960 shards. The other four have room, so the member
hands over (C17), and batches that are sent with `--wait` from 3 s later on are saved.
Each disk takes 100 fsyncs a second.
Control: the same with 12 shards."""

from fault_kit import found

import collections
import json
import secrets
import time

import made_up
from local_network import CONTROL, Worker, each, need, verdict

_, _, members = found(relays=6, expect=5 if CONTROL else 480, disk="400m")
senders = each(lambda _: Worker(), range(4))


def led(member):
    return int(member.metrics().get("replica_groups_led", 0))


def send(sender):
    lines = "".join(
        json.dumps({"to": made_up.address(), "text": secrets.token_urlsafe(4500)}) + "\n" for _ in range(10)
    )
    result = sender("send", "--json-lines", "--wait", "--timeout", 30, stdin=lines)
    return result.code, [(it["state"], it["reason"]) for it in sender("outbox").lines("message")]


need(not any(code for code, _ in each(send, senders)), "a sound network did not save the mail")
for member in members:
    member.disk.sync_us, member.disk.one_at_a_time = 10_000, 1
full = max(members, key=led)
full.fill_disk()
began, failed, last, reasons = time.monotonic(), 0, 0, collections.Counter()
batches = 0
while (at := time.monotonic() - began) < 25:
    # Each sender is new, so that its outbox has only this batch.
    results = each(lambda _: send(Worker()), range(4))
    print(f"{at:.1f} s", [code for code, _ in results], led(full), flush=True)
    for code, left in results * (at >= 3):
        batches += 1
        failed, last = failed + bool(code), at if code else last
        reasons.update(map(str, left))
verdict(
    not failed,
    f"{failed} of {batches} later batches failed, and the full member still leads {led(full)} shards; the last begun {last:.0f} s after one disk had filled: {dict(reasons)}",
)
