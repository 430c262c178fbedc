"""Mail that has expired, or that its owner has dropped, is shown to nobody afterwards.

Promise: C4 and W13. One member crashes, and comes back reached by the relays but not by its swarm. The other four go on, and
drop or expire the mail. Control: it comes back with all its links. Needs cc.
"""

import os
import time

from link_faults import restart_with_firewalls, separate
from local_network import CONTROL, Worker, each, need, run, swarm, verdict

RETENTION, MAILBOXES = 40, 30
stale, *others = members = swarm()
restart_with_firewalls(members)
run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
droppers, absent = (each(lambda _: Worker(), range(MAILBOXES)) for _ in range(2))
second_devices = each(Worker.restored, droppers)


def write_to(reader: Worker) -> bool:
    """More than one page: only the last waits for proof that the member is not behind."""
    sender = Worker()
    return all(sender.send(reader.address, os.urandom(3500).hex()) for _ in range(4))


began = time.monotonic()
need(all(each(write_to, droppers + absent)), "a send was not saved")
saved = time.monotonic()
need(all(each(Worker.fetch, droppers)), "a reader was not shown its mail")
time.sleep(2)
stale.stop()
for other in [] if CONTROL else others:
    separate(stale, other)
stale.start()
each(lambda reader: reader("drop").must(), droppers)
time.sleep(10)
dropped = sum(map(bool, each(Worker.fetch, second_devices)))
need(time.monotonic() - began < RETENTION, "the drops took too long")

time.sleep(saved + 2 * RETENTION - time.monotonic())
expired = sum(map(bool, each(Worker.fetch, absent)))
verdict(
    not dropped and not expired,
    f"of {MAILBOXES} each, {dropped} were shown mail 10 s after its drop, and {expired} at twice the retention",
)
