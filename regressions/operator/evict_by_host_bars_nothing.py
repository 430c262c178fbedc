"""A node whose eviction was confirmed is never admitted again, even if it joined after the backup that the network was
restored from. Promises: O9, O15, O18, W1. Control: it is admitted again before it is evicted."""

import shutil
import signal

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, each, verdict

first = sum(found(), [])
each(Machine.stop, first, 20)
each(Machine.back_up, first)
each(Machine.start, first)
settle().must()
seized = Machine("seized", "storage")
op("network", "admit", seized.folder).must()
seized.start()
settle().must()

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), [*first, seized])
each(Machine.restore, first)
each(Machine.start, first)
op("network", "new-history", "--yes", "--timeout", "60s").must()
if CONTROL:
    op("network", "admit", seized.folder).must()
if code := op("node", "evict", "--host", "seized", "--yes", "--timeout", "60s").code:
    verdict(code in (2, 3), f"the eviction exits {code}")
# "admit passes over a retired one with a note, so you can give it the whole list every time"
op("network", "admit", seized.folder, *(machine.folder for machine in first))
shutil.rmtree(seized.folder / "data")
seized.start()
settle("20s")
listed = [line for line in run("node", "list", "--json").must().lines("node") if line["host"] == "seized"]
verdict(
    not listed,
    f"`evict` exited 0, yet the node is on the roster, and holds {listed[0]['shards']} shards"
    if listed
    else "the evicted node stayed out",
)
