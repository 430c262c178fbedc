"""Everything is restored, and mail is saved before any `new-history`. After a power cut one member starts on its later disk, which has been through
an `accept-loss`. The other four stay off for `replace_after`, and then start on their sound disks. No saved mail may be lost. Promises: B1, O14.
With --unmounted they start at once with no data folder, and get it back 10 s later. With --declared the operator declares them lost meanwhile.
Control: all five start together."""

import shutil
import signal
import sys
import time

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

UNMOUNTED, DECLARED = "--unmounted" in sys.argv, "--declared" in sys.argv
directory, relays, storage = found(
    relays=12, settings=("--expect-nodes", 6, *(() if UNMOUNTED or DECLARED else ("--replace-after", "20s")))
)
machines = directory + relays + storage
readers = each(lambda _: Worker(), range(6))


def power_cut(some):
    each(lambda machine: machine.switch_off(signal.SIGKILL), some, 20)


each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
power_cut(storage[:3])
for machine in storage[:3]:
    shutil.rmtree(machine.folder / "data")
    machine.start()
need(
    within(90, lambda: op("network", "accept-loss", "swarm1", "--yes") and settle("5s").code == 0),
    "no loss was accepted",
)
*sound, late = storage
power_cut(machines)
late.back_up("later", keys=True)

each(Machine.restore_image, machines)
each(Machine.start, machines)
settle()
need(
    all(each(lambda reader: reader.send(reader.address, "saved after the restore", 30), readers)), "mail was not saved"
)
time.sleep(3)

power_cut(machines)
late.restore_image("later")
each(Machine.start, directory + relays + [late])
if CONTROL:
    pass
elif UNMOUNTED:
    for machine in sound:
        (machine.folder / "data").rename(machine.folder / "away")
        machine.start()
    time.sleep(10)
    op("network", "status")
    each(Machine.stop, sound)
    for machine in sound:
        shutil.rmtree(machine.folder / "data", ignore_errors=True)
        (machine.folder / "away").rename(machine.folder / "data")
elif DECLARED:
    time.sleep(5)
    op("node", "declare-lost", *(word for machine in sound for word in ("--host", machine.name)))
    time.sleep(5)
else:
    time.sleep(35)
    op("network", "status")
each(Machine.start, sound)
time.sleep(8)
for _ in range(3):
    status = settle("8s")
    if "new-history" in status.out:
        op("network", "new-history", "--yes")
    elif "accept-loss" in status.out:
        op("network", "accept-loss", "swarm1", "--yes")
say("set aside:", {machine.name: len(list(machine.folder.glob("data/set-aside/*"))) for machine in storage})
missing = each(lambda reader: reader.restored().fetch(), readers).count([])
verdict(not missing, f"{missing} of 6 saved messages are gone; the status exits {status.code}")
