"""`new-history` puts the present monitor's key back, even if the backup's was made and replaced with release 0.6.0's command.
Promises: O29, O15. Control: this release made them all."""

import signal

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, PROGRAM, ROOT, each, verdict
from releases import OLD

EARLIER = PROGRAM if CONTROL else OLD
machines = sum(found(program=EARLIER), [])
op("network", "monitor-key", ROOT / "first", program=EARLIER).must()
settle(program=EARLIER).must()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle(program=EARLIER).must()
op("network", "monitor-key", ROOT / "second", program=EARLIER).must()
each(Machine.stop, machines, 20)
each(lambda machine: machine.start(PROGRAM), machines)
settle().must()
op("network", "monitor-key", ROOT / "third").must()

each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore, machines)
each(Machine.start, machines)
op("network", "new-history", "--yes", "--timeout", "60s").must()
settle().must()
working = [
    name for name in ("first", "second", "third") if run("network", "status", "--dir", ROOT / name).code in (0, 6)
]
verdict(working == ["third"], f"of three keys in turn, these work: {working}")
