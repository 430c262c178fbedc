"""After a whole restore from before an upgrade, `new-history` repeats the revocations, and `admit` works, on the data
of release 0.6.0. Promises: O15, O18. Control: no node joined after the backup."""

import signal

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, PROGRAM, each, verdict
from releases import OLD

first = sum(found(program=OLD), [])
each(Machine.stop, first, 20)
each(Machine.back_up, first)
each(Machine.start, first)
settle(program=OLD).must()
later = Machine("later", "storage", OLD)
if not CONTROL:
    op("network", "admit", later.folder, program=OLD).must()
run("network", "pass", "rotate", program=OLD).must()
op("network", "pass", "revoke", 1, program=OLD).must()

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), first)
each(Machine.restore, first)
each(lambda machine: machine.start(PROGRAM), first)
history = op("network", "new-history", "--yes", "--timeout", "60s")
admission = op("network", "admit", later.folder)
passes = [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")]
verdict(
    (history.code, admission.code, passes) == (0, 0, [2]),
    f"new-history exits {history.code}, admit {admission.code}; pass 1 was revoked, and guards accept {passes}",
)
