"""Mailboxes that refuse mail hold up no new mail to others. Promises: L5, A6.

A program sends a report to 4,200 people whose mailboxes have no room for it, and then a text to somebody else. Control: 4,000.
"""

import time

from local_network import CONTROL, Worker, run, up, verdict, within
from programs import Integrator, example

PEOPLE = 4000 if CONTROL else 4200
program = example("integrator")
up()
run("network", "set", "--mailbox-bytes", 1000).must()
time.sleep(3)
office, reader = Integrator(program, Worker()), Worker()
office("batch", "new", PEOPLE, 1500)
if not within(90, lambda: office.counts()["refused"] >= 4000):
    verdict(False, f"too few were refused in 90 s (K49): {office('counts')}")
time.sleep(5)
state = office("wait", office("text", reader.address, "hello"), 100)
verdict(
    state == "Saved",
    f"behind {PEOPLE} full mailboxes, a text to an empty one is {state} (waited up to 100 s); {office('counts')}",
)
