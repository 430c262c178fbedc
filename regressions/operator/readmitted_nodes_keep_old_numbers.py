"""After a whole restore and `new-history`, later nodes that are admitted again with empty data folders, as the guide says,
keep the mail that is saved on them over a clean restart. Promises: B1, C2, O15. Control: the cards come in their former order."""

import shutil
import signal

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, each, need, verdict
from mail_traffic import Traffic

first = sum(found(), [])
each(Machine.stop, first, 20)
each(Machine.back_up, first)
each(Machine.start, first)
settle().must()

later = [Machine(f"t{n}", "storage") for n in range(1, 7)]
op("network", "admit", *(machine.folder for machine in later)).must()
each(Machine.start, later)
settle().must()

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), first + later)
each(Machine.restore, first)
each(Machine.start, first)
op("network", "new-history", "--yes", "--timeout", "60s").must()
settle().must()
for machine in later:
    shutil.rmtree(machine.folder / "data")
op("network", "admit", *(machine.folder for machine in (later if CONTROL else later[::-1]))).must()
for _ in range(3):
    # As systemd would, for a node that chooses to exit when its number changes.
    each(Machine.start, [machine for machine in later if not machine.running()])
    if settle("15s").code == 0:
        break
op("check")
traffic = Traffic(16)
need(traffic.once("saved") < 8, "most sends were not saved")

say("the later nodes are restarted cleanly")
need(each(Machine.stop, later) == [0] * len(later), "a node did not stop cleanly")
each(Machine.start, later)
settle("20s")
missing, _ = traffic.audit(10)
if missing:
    say(len(missing), "are unreadable; taking the way out that the status names")
    op("network", "accept-loss", "swarm2", "--yes")
    settle("20s")
    gone, _ = traffic.audit(10)
saved = len(traffic.acknowledged())
verdict(
    not missing,
    f"{len(missing)} of {saved} saved messages were unreadable after the restart"
    + (f", and {len(gone)} are gone after accept-loss" if missing else ""),
)
