"""`evict --site` shuts out every node of the site. Promises: O9, O15, O34. Site d is seized, and the rest is restored.
The directory waits for d's nodes, so the operator evicts d, and then runs `new-history`. Since the backup, one relay joined in d,
and one storage host was put there with `set-site`. Control: `declare-lost` and `new-history` come first."""

import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, each, verdict

machines = sum(found(storage=6, relays=9, sites=("a", "b", "c")), [])
first = Machine("first", "relay", site="d")
first.start()
op("network", "admit", first.folder).must()
settle().must()
each(Machine.stop, machines + [first], 20)
each(Machine.back_up, machines)
each(Machine.start, machines + [first], 20)
settle().must()
later = Machine("later", "relay", site="d")
later.back_up()
later.start()
op("network", "admit", later.folder).must()
op("node", "set-site", "d", "--host", "s6").must()
settle().must()
each(Machine.switch_off, [first, later])
each(Machine.restore_image, machines, 20)
each(Machine.start, machines, 20)
time.sleep(18)
op("network", "status")
if CONTROL:
    op("node", "declare-lost", "--host", "first").must()
    op("network", "new-history", "--yes").must()
evicted = op("node", "evict", "--site", "d", "--yes").code
op("network", "new-history", "--yes").must()
later.restore_image()
later.start()
op("network", "admit", *(m.folder for m in machines + [first, later])).must()
status = settle().code
left = [
    (line["host"], line["ready"], line["shards"])
    for line in run("node", "list", "--json").must().lines("node")
    if line["site"] == "d"
]
verdict(
    evicted == 0 and not left,
    f"evict exits {evicted}; the status exits {status}; listed in d (host, ready, shards): {left}",
)
