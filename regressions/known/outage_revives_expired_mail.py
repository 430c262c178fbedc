"""Mail expires while the directory is down. Long after, its swarm is lost. Mail that had expired before a loss must stay gone (M2, C4).

--repeat: nothing is down, but the sender repeated the message under its --id just before it expired.
--control: neither.
"""

import shutil
import signal
import sys
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, run, settle

REPEAT = "--repeat" in sys.argv
RETENTION = 100 if REPEAT else 20
directory, _, members = found(settings=("--retention", f"{RETENTION}s"))
sender, readers = Worker(), each(lambda _: Worker(), range(8), 3)


def send_all() -> None:
    for reader in readers:
        sender("send", reader.address, "old", "--id", "old", "--wait").must()


began = time.monotonic()
send_all()
down = [] if CONTROL or REPEAT else directory
each(Machine.stop, down)
if REPEAT and not CONTROL:
    time.sleep(RETENTION - 7)
    send_all()
# The manual's "day" is a fourteenth of the retention and two steps of 30 s. The time may be one more step behind.
time.sleep(began + RETENTION + 115 - time.monotonic())
each(Machine.start, down)
time.sleep(5)
each(lambda one: one.stop(signal.SIGKILL), members)
for one in members:
    shutil.rmtree(one.data)
    one.start()
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
for _ in range(2):
    sender("sync")
revived = sum(each(lambda reader: "old" in reader.fetch(), readers))
verdict(not revived, f"{revived} of {len(readers)} messages came back, which had expired 115 s before the loss")
