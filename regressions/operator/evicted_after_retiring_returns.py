"""`new-history` repeats every eviction that was confirmed, even that of a node which had been retired before it was seized.
Promises: O15, O9. Control: it is evicted without having been retired."""

import signal

from fleet import Machine, found, numbers, op, run, say, settle
from local_network import CONTROL, each, verdict

machines = sum(found(storage=6), [])
seized = machines[-1]
number = numbers()[seized.name]
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
if not CONTROL:
    op("node", "retire", number).must()
if code := op("node", "evict", number, "--yes", "--timeout", "60s").code:
    verdict(code in (2, 3), f"the eviction exits {code}")

say("everything is restored, and the thief runs the seized node")
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore, machines)
each(Machine.start, machines)
op("network", "new-history", "--yes", "--timeout", "60s").must()
settle("30s")
listed = [line for line in run("node", "list", "--json").must().lines("node") if line["host"] == seized.name]
verdict(
    not listed,
    f"the evicted node is back on the roster, and holds {listed[0]['shards']} shards"
    if listed
    else "the evicted node stayed out",
)
