"""After a whole restore, `new-history` repeats every eviction, so an evicted key is never admitted again, even that of a node
which joined after the backup. Promises: O15, O18, O9. Control: the node joined before the backup."""

import shutil
import signal

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, each, verdict

first = sum(found(), [])
seized = Machine("seized", "storage")


def join():
    op("network", "admit", seized.folder).must()
    seized.start()
    settle().must()


if CONTROL:
    join()
each(Machine.stop, first, 20)
each(Machine.back_up, first)
each(Machine.start, first)
settle().must()
if not CONTROL:
    join()
seized.switch_off(signal.SIGKILL)
op("node", "evict", "--host", "seized", "--yes").must()

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), first)
each(Machine.restore, first)
each(Machine.start, first)
op("network", "new-history", "--yes", "--timeout", "60s").must()
# "admit passes over a retired one with a note, so you can give it the whole list every time"
op("network", "admit", seized.folder, *(machine.folder for machine in first))
shutil.rmtree(seized.folder / "data")
seized.start()
settle("20s")
listed = [line for line in run("node", "list", "--json").must().lines("node") if line["host"] == "seized"]
verdict(
    not listed,
    f"the evicted node is back on the roster, and holds {listed[0]['shards']} shards"
    if listed
    else "the evicted node stayed out",
)
