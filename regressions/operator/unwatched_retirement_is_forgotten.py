"""`new-history` bars the key of a later node that has left, even if nobody watched its retirement to the end.
Promises: O15, O8, O18. Control: `retire` is run without --no-wait."""

import signal

from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, each, need, verdict, within

first = sum(found(), [])
each(Machine.stop, first, 20)
each(Machine.back_up, first)
each(Machine.start, first)
settle().must()
later = Machine("later", "storage")
op("network", "admit", later.folder).must()
later.start()
settle().must()
op("node", "retire", "--host", "later", *([] if CONTROL else ["--no-wait"])).must()
need(within(90, lambda: "later" not in numbers()), "the node never left")
settle().must()

each(lambda machine: machine.switch_off(signal.SIGKILL), [*first, later])
each(Machine.restore, first)
each(Machine.start, first)
op("network", "new-history", "--yes", "--timeout", "60s").must()
op("network", "admit", later.folder, *(machine.folder for machine in first))
is_back = "later" in numbers()
verdict(not is_back, f"the retired key was admitted again: {is_back}")
