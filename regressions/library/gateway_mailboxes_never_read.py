"""With push, mailboxes past the 256th are polled each minute. Promises: L13, B2 (docs/reference/library.md, "Limits").

A gateway reads 1,000 mailboxes, by `Tx::start_reading`, and each gets one text. Control: 250 mailboxes.
"""

import time

from local_network import CONTROL, Worker, need, up, verdict, within
from programs import Integrator, example

MAILBOXES = 250 if CONTROL else 1000
program = example("integrator")
up()
gateway, sender = Integrator(program, Worker(), "push"), Integrator(program, Worker())
gateway("read_for", MAILBOXES)
time.sleep(5)
sender("text_each", MAILBOXES, "hello")
need(sender.ends("flush", 60) and not sender.counts()["outbox"], "the texts were not saved")
within(140, lambda: gateway.counts()["new"] == MAILBOXES)
delivered, fetched = gateway.counts()["new"], gateway.ends("fetch", 20)
verdict(
    delivered == MAILBOXES and fetched,
    f"{delivered} of {MAILBOXES} mailboxes were read (waited up to 140 s); a fetch then {'ended' if fetched else 'did not end in 20 s'}",
)
