"""After reserves have taken over, the three directory nodes are started on backups from before that. The directory must go on from
the fleet's newest map (docs/operator/recovery.md), at least once the status's advice has been followed.

--control: the backups are from after it.
"""

import shutil
import signal
import time

from fleet import Machine, numbers, op, run, settle
from local_network import CONTROL, NET, each, need, verdict, within

STORAGE = 6
directory = [Machine(f"d{n}", "directory", site=site) for n, site in enumerate("aaabc")]
machines = directory + [Machine(f"r{n}", "relay", site=site) for n, site in enumerate("abc" * 3)]
machines += [Machine(f"s{n}", "storage", site="abc"[n % 3]) for n in range(STORAGE)]
NET.mkdir()
run("network", "init", *(one.folder for one in machines), "--expect-nodes", STORAGE).must()
for one in machines:
    shutil.copy(NET / "network.toml", one.folder)
    one.start()
settle().must()
number = numbers()


def signers():
    return [one for one in directory if "signs maps" in run("node", "show", number[one.name]).must().out]


need(within(60, lambda: len(signers()) == 3), "no node became a reserve")
gone = signers()[:2]
left = [one for one in directory if one not in gone]


def back_up():
    for one in left:
        one.process.send_signal(signal.SIGSTOP), one.back_up(), one.process.send_signal(signal.SIGCONT)


if not CONTROL:
    back_up()
for one in gone:
    one.switch_off(signal.SIGKILL)
op("node", "declare-lost", *(number[one.name] for one in gone))
op("network", "accept-loss", "directory", "--yes", "--timeout", "60s").must()
time.sleep(3)
if CONTROL:
    back_up()
each(Machine.restore_image, left)
each(Machine.start, left)
time.sleep(15)
op("network", "status")
op("node", "declare-lost", *(number[one.name] for one in gone))
code = op("network", "pass", "rotate").code
again = code and op("network", "accept-loss", "directory", "--yes", "--timeout", "40s").code
verdict(not code, f"`pass rotate` exits {code}" + (f"; a second `accept-loss directory` exits {again}" if code else ""))
