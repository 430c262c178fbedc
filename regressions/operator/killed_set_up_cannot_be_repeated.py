"""`network init` and `monitor-key` can be repeated after a kill. Promise: O1. Control: they are killed before their first write. It needs strace."""

from fleet import found, op, spawn
from local_network import CONTROL, PROGRAM, ROOT, need, verdict

cards = [machine.folder for machine in sum(found(), [])]
codes = []
for when, *words in (
    (2, "network", "init", "--dir", ROOT / "other", *cards),
    (1, "network", "monitor-key", ROOT / "monitor"),
):
    call, when = ("openat", 1) if CONTROL else ("fsync", when)
    trace = "-f", "-qq", "-o", "/dev/null", "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={when}"
    need(spawn("strace", *trace, PROGRAM, *words).wait(), "it was not killed")
    codes.append(op(*words).code)
made = (ROOT / "other" / "network.toml").exists()
verdict(codes == [0, 0], f"repeated, they exit {codes}; network.toml exists: {made}")
