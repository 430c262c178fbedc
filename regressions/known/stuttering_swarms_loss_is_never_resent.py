"""A swarm's machines keep freezing for a few seconds, so its mail rightly ages slowly. It is then lost. Mail that had not expired must be
sent again (M1, C4, B6). 100 s stand in for 14 days.

--control: they are frozen throughout, so the outage is worse.
"""

import shutil
import signal
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, found, run

_, _, members = found(settings=("--retention", "100s"))
sender, readers = Worker(), each(lambda _: Worker(), range(6), 3)
witnesses = each(Worker.restored, readers, 3)
need(all(sender.send(reader.address, "text") for reader in readers), "a send was not saved")
ends = time.monotonic() + 220
while time.monotonic() < ends:
    # Not by `each`: a busy machine starts threads slowly, and the mail ages for as long as the members run.
    for member in members:
        member.tell(signal.SIGSTOP)
    time.sleep(4)
    for member in [] if CONTROL else members:
        member.tell(signal.SIGCONT)
    time.sleep(0.4)
each(lambda member: member.tell(signal.SIGCONT), members)
is_waiting = within(20, lambda: all("text" in texts for texts in each(Worker.fetch, witnesses)))
need(is_waiting, f"other devices got {[one.shown for one in witnesses]}: {witnesses[0]('status').out}")
for member in members:
    member.stop(signal.SIGKILL)
    shutil.rmtree(member.data)
each(Machine.start, members)
need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "the loss was not accepted")
need(within(60, lambda: run("check").code == 0), "the swarm did not come back")
syncs = {sender("sync").code for _ in range(3)}
came = sum("text" in texts for texts in each(Worker.fetch, readers))
verdict(came == len(readers), f"{came} of {len(readers)} texts that were waiting at the loss came; syncs exit {syncs}")
