"""Saved mail survives two old disks at the upgrade from 0.1.0, though their runtime folders were left over. Promises: B1, C2, R1.
Control: those two runtime folders are gone."""

import os
import time

from local_network import CONTROL, MEMORY, NET, PROGRAM, ROOT, each, need, verdict
from rig import Machine, admit, found, op, settle

OLD = os.environ.get("SWARMPOST_0_1")
need(OLD, "$SWARMPOST_0_1 is not set")
directory, relays, members = found(relays=9, program=OLD)
old_disks, good, away = members[:2], members[2], members[3:]


def worker(name, *words, program=OLD):
    return op("--home", ROOT / name, *words, program=program)


address = worker("reader", "init", "--invite", NET / "invite").must().out.strip()
worker("sender", "init", "--invite", NET / "invite").must()
worker("sender", "send", address, "before the backup", "--wait").must()
# Two members are backed up, and from then on run with other runtime folders, as when systemd takes over from a shell.
leftovers = [member.runtime for member in old_disks]
for member in old_disks:
    member.stop()
    member.back_up()
    member.runtime = MEMORY / f"{member.name}-later"
    member.start()
    settle(program=OLD).must()
each(Machine.stop, away)
worker("sender", "send", address, "after the backup", "--wait").must()
each(Machine.stop, [*old_disks, good, *relays, *directory], 20)
for member, leftover in zip(old_disks, leftovers, strict=False):
    member.restore()
    if not CONTROL:
        member.runtime = leftover
for machine in *directory, *relays, *old_disks, *away:
    machine.start(PROGRAM)
time.sleep(20)
op("network", "status")
good.start(PROGRAM)
time.sleep(5)
admit(*(Machine(f"middle{n}", "relay") for n in range(3)))  # Release 0.1.0 had none.
status = settle("60s")
fetched = worker("reader", "fetch", program=PROGRAM)
need("before the backup" in fetched.out, "the upgraded network serves no mail")
verdict(
    "after the backup" in fetched.out,
    f"status exited {status.code}; the reader has the later message: {'after the backup' in fetched.out}",
)
