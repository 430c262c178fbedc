"""Text goes within 90 s of a full mailbox being emptied, however much of it waits. Promise: L4.

A program has 300 short reports waiting for a full mailbox, whose owner empties it after 35 s. Control: one report waits.
"""

import time

from local_network import CONTROL, Worker, need, run, up, verdict, within
from programs import Integrator, example

WAITING = 1 if CONTROL else 300
program = example("integrator")
up()
run("network", "set", "--mailbox-bytes", 200_000).must()
time.sleep(3)
office = Worker()
filler = Integrator(program, Worker())
filler("batch", office.address, 2000, 0)
need(filler.ends("flush", 30) and filler.counts()["refused"], "the mailbox did not fill")
filler.close()

sender = Integrator(program, Worker())
sender("batch", office.address, WAITING, 0)
need(within(20, lambda: sender.counts()["refused"] == WAITING), "the reports were not refused")
time.sleep(35)
office.fetch()
office("drop").must()
emptied = time.monotonic()
resumed = within(200, lambda: sender.counts()["outbox"] < WAITING)
seconds = time.monotonic() - emptied
verdict(
    seconds <= 92,
    f"with {WAITING} texts waiting, the first was {'saved' if resumed else 'still unsaved'} {seconds:.0f} s after the mailbox was emptied",
)
