"""An urgent message that expired unread while its answer was on the road can be sent again.

Promise: RC4 (it says `expired`, and `resend` takes it). The device counts the retention from `open`, and not from the trip.
Control: the file is opened at once.
"""

import time

from camp import carry, pack, queue, take
from local_network import CONTROL, Worker, need, run, up, verdict, within

RETENTION, WORDS = 30, "Two hurt, send a car"

up()
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
office, worker, driver = Worker(), Worker(), Worker()
# A device learns the retention from mail.
need(office.send(worker.address, "hello") and worker.fetch(), "no mail came")
row = queue(worker, "send", office.address, WORDS, "--urgent")
[back] = carry(driver, pack(worker))
if CONTROL:
    take(worker, back)
time.sleep(RETENTION + 5)
need(within(120, lambda: WORDS not in office.restored().fetch()), "it never expired")
if not CONTROL:
    take(worker, back)

line = next(line for line in worker("history", office.address).must().lines("message") if line["row"] == row)
resent = worker("resend", row)
worker("sync")
has_come = WORDS in office.fetch()
verdict(
    has_come,
    f"it shows as {line['state']}, with receipt {line['receipt']}; `resend` exits {resent.code}; the reader has {office.shown}",
)
