"""`check` reads the map just after `accept-loss`, when it lists only the member that goes on. The swarm is whole before the
canaries leave, since a paused relay holds them up. `check` must not say that it has no members. N3321. Promises: O2.

--control: the check begins once the swarm is whole.
"""

import signal
import subprocess

from fleet import Machine, found, numbers, op, run, settle, spawn
from local_network import CONTROL, PROGRAM, each, need, verdict, within

_, relays, (_, *old) = found(relays=9)
names = [numbers()[one.name] for one in old]
each(lambda one: one.switch_off(signal.SIGKILL), old)
need(within(30, lambda: not op("node", "declare-lost", *names).code), "they were not declared lost")
need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
new = [Machine(f"t{n}", "storage") for n in range(4)]
relays[0].process.send_signal(signal.SIGSTOP)


def check() -> subprocess.Popen:
    return spawn(PROGRAM, "check", "--timeout", "100s", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


early = None if CONTROL else check()
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
if CONTROL:
    settle()
checked = early or check()
said = checked.communicate()[0]
verdict(checked.returncode == 0, said)
