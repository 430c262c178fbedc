"""A directory with one full disk in three elects a leader after a power cut, as a swarm does since N150.

Promises: C16, C20, C26, W1. If it does not, `declare-lost` is run on the full node, to show that it is refused and yet takes effect.
Control: no disk is full. Needs `known/rig.py` and `known/own_mounts.py`.
"""

import own_mounts  # noqa: F401

import itertools
import shutil
import signal
import subprocess

from local_network import CONTROL, ROOT, need, verdict, within
from rig import found, op, run

machines = sum(found(), [])
full, number = machines[0], machines[0].number()
full.stop()
full.data.rename(ROOT / "moved")
full.data.mkdir()
need(
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "disk", full.data]).returncode == 0,
    "no small disk",
)
shutil.copytree(ROOT / "moved", full.data, dirs_exist_ok=True)
full.start()
run("node", "ready", number, "--wait", "30s").must()
if not CONTROL:
    full.fill_disk()


def takes_a_change() -> bool:
    return run("network", "set", "--retention", f"{next(days)}d", "--timeout", "5s").code == 0


# Its votes may still fit in the last page of its log, which each round uses more of.
days = itertools.count(20)
for _ in range(6):
    need(all(takes_a_change() for _ in range(10)), "the directory did not go on with one full disk")
    for machine in machines:
        machine.stop(signal.SIGKILL)
        machine.reboot()
    for machine in machines:
        machine.start()
    if not within(60, takes_a_change):
        op("network", "status")
        code = op("node", "declare-lost", number, "--timeout", "10s").code
        verdict(
            False,
            f"no leader for 60 s; `declare-lost` exited {code}, and then it took a change: {within(10, takes_a_change)}",
        )
verdict(True, "the directory took a change after each power cut")
