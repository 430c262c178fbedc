"""One member's fsyncs hang, in the smallest network with the default of 960 shards, while mail goes to 300 mailboxes. The member must
hand those shards over (C17, about 2 s), since four sound members serve. A round of sends that begins 8 s later must be saved within 10 s.
Control: the same fault and mail with 12 shards, where hand-overs take no slots."""

from fault_kit import found

import collections
import json
import time

import made_up
from local_network import CONTROL, Worker, each, need, verdict

_, _, members = found(relays=6, expect=5 if CONTROL else 480)
senders = each(lambda _: Worker(), range(30))
addresses = [[made_up.address() for _ in range(10)] for _ in senders]


def led(member):
    return int(member.metrics().get("replica_groups_led", 0))


def send_round(text):
    """How many were not saved in 10 s, and the longest wait."""

    def send(pair):
        sender, tos = pair
        lines = "".join(json.dumps({"to": to, "text": text}) + "\n" for to in tos)
        began = time.monotonic()
        while True:
            sender("send", "--json-lines", "--wait", "--timeout", 10, stdin=lines) if lines else sender(
                "sync", "--timeout", 2
            )
            lines, left = "", sender("outbox").lines("message")
            if not left or time.monotonic() - began > 10:
                return [(it["state"], it["reason"]) for it in left if it["text"] == text], time.monotonic() - began
            time.sleep(1)

    left, waits = zip(*each(send, list(zip(senders, addresses, strict=True)), len(senders)), strict=True)
    left = collections.Counter(map(str, sum(left, [])))
    print(text, dict(left), f"{max(waits):.1f} s", [led(member) for member in members], flush=True)
    return left.total(), max(waits)


need(send_round("before")[0] == 0, "a sound network did not save the mail")
hung = max(members, key=led)
before, began = led(hung), time.monotonic()
hung.disk.syncs_hang = 1
send_round("at the fault")
time.sleep(max(0, began + 8 - time.monotonic()))
unsaved, _ = send_round("later")
while unsaved and time.monotonic() < began + 50:
    last, _ = send_round(f"after {time.monotonic() - began:.0f} s")
verdict(
    not unsaved,
    f"{unsaved} of 300 later sends were not saved in 10 s; after {time.monotonic() - began:.0f} s the hung member leads {led(hung)} of its {before} shards",
)
