"""Lost mail that goes again gets a whole new retention (M2), so its sender is not told that it has expired while it waits (RC4).

An urgent message is saved and lost. Its sender is away for longer than the retention, and then sends it again.

--control: the sender connects at once.
"""

import time

from disasters import burn
from linked_kit import history
from local_network import CONTROL, Worker, need, run, swarm, verdict

RETENTION = 60
members = swarm()
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
sender, reader = Worker(), Worker()
need(reader.send(sender.address, "hello") and sender.fetch(), "mail does not flow")
sender("send", reader.address, "Come back now", "--urgent", "--wait").must()
saved_at = time.monotonic()
burn(members)
time.sleep(0 if CONTROL else max(0, saved_at + RETENTION + 3 - time.monotonic()))
sender("sync").must()
receipt = history(sender, reader.address)[-1]["receipt"]
need(not CONTROL or time.monotonic() < saved_at + RETENTION, "the loss took too long")
need(reader.fetch() == ["Come back now"], "it did not go again")
verdict(
    receipt != "expired",
    f"just after it was saved again, and while its reader could fetch it, its receipt said {receipt}",
)
