"""After a restore from before `replace-key`, `status --wait` advises `new-history`, even if it began before the nodes.
Promises: O2, O22. Control: the nodes start first."""

import signal
import threading

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, each, need, verdict, within

machines = sum(found(), [])
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
run("network", "replace-key", "--timeout", "60s").must()
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
threading.Timer(0 if CONTROL else 8, each, (Machine.start, machines)).start()
need(not CONTROL or within(60, lambda: run("node", "list").code == 0), "the directory never answered")
status = op("network", "status", "--wait", "30s")
verdict("new-history" in status.out, f"the status exits {status.code}: {status.err.strip()[-100:]}")
