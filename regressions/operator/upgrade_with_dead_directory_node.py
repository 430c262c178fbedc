"""The upgrade from 0.6.0 stops every node. One directory node and one member do not come back, and are declared lost as the status
and CHANGELOG.md say, by host (or with --numbers by number). Promises: R1, O1, C26. Control: they come back."""

import signal
import sys

from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, PROGRAM, each, verdict
from releases import OLD

directory, relays, storage = found(program=OLD)
named, dead = numbers(OLD), [] if CONTROL else [directory[0], storage[0]]
each(lambda machine: machine.stop(signal.SIGKILL), dead)
rest = [machine for machine in directory + relays + storage if machine not in dead]
each(Machine.stop, rest, 20)
each(lambda machine: machine.start(PROGRAM), rest)
settle("8s")
op("node", "list")
words = [named[one.name] if "--numbers" in sys.argv else f"--host={one.name}" for one in dead]
codes = {"declare-lost": op("node", "declare-lost", *words).code if dead else 0}
late = Machine("late", "relay")
late.start()
codes["admit"] = op("network", "admit", late.folder).code
settle("8s")
codes["check"] = op("check").code
verdict(not any(codes.values()), f"exit codes: {codes}")
