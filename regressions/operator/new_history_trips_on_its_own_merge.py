"""Step 1 of "Everything was restored" brings workers over, also when a decision that the command puts back changes who signs maps.
Promises: O15, O34. The decision is a `set-site` that makes reserves, or with `--evict` the eviction of a directory node.
Control: a relay is evicted."""

import signal
import sys

from crew import Person
from fleet import Machine, found, op, say, settle
from local_network import CONTROL, each, verdict

directory, relays, storage = found(directory=5, storage=6, relays=9, sites=("a", "b", "c"))
machines = directory + relays + storage
sender, reader = Person(), Person()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
if "--evict" not in sys.argv and not CONTROL:
    op("node", "set-site", "b", "--host", "d2").must()
else:
    seized = relays[0] if CONTROL else directory[0]
    op("node", "evict", "--host", seized.name, "--yes").must()
    seized.switch_off(signal.SIGKILL)
    machines.remove(seized)
settle("20s")
for restore in range(1, 6):
    sender("send", reader.address, "before", "--wait").must()
    say("everything is restored")
    each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
    each(Machine.restore_image, machines)
    each(Machine.start, machines)
    told = op("network", "new-history", "--yes", "--timeout", "60s")
    settle("20s")
    sent = sender("send", reader.address, "after", "--wait", "--timeout", 15).code
    if told.code or sent:
        verdict(
            False,
            f"restore {restore}: `new-history` exits {told.code} ({told.err.splitlines()[-1:]}), and a send then exits {sent}",
        )
verdict(True, "`new-history` brought the worker over after each of five restores")
