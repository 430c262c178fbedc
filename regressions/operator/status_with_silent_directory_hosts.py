"""`network status`, `node list` and `check` answer while any directory node runs, also if the other two are silent, as a machine
that is off or cut off is, and do not refuse connections. Promises: O2, O5. Control: the two are killed, so their ports refuse."""

import signal
import time

from fleet import found, op
from local_network import CONTROL, each, verdict

UNREACHABLE = 5

directory, _, _ = found()
for machine in directory[:2]:
    machine.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
time.sleep(10)
commands = ["network status", "node list", "check"]
codes = each(lambda command: op(*command.split()).code, commands)
unanswered = [command for command, code in zip(commands, codes, strict=False) if code == UNREACHABLE]
verdict(
    not unanswered,
    f"{len(unanswered)} of {len(commands)} commands got no answer with one directory node running: {unanswered}",
)
