#!/usr/bin/env python3
"""After a restore of everything, one member that starts on its later disk costs no saved mail. Promises: B1, C2, C18, O14.
The later disk has been through an `accept-loss`. Control: no loss was accepted between the backup and the restore."""

import shutil
import signal
import time

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found()
machines = directory + relays + storage
readers = each(lambda _: Worker(), range(6))
each(lambda machine: machine.stop(), machines)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()

if not CONTROL:
    for machine in storage[:3]:
        machine.switch_off(signal.SIGKILL)
    for machine in storage[:3]:
        shutil.rmtree(machine.folder / "data")
        machine.start()

    def accepted():
        op("network", "accept-loss", "swarm1", "--yes")
        return settle("5s").code == 0

    need(within(90, accepted), "the loss was never accepted")
late = storage[-1]
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
late.back_up("later", keys=True)

each(Machine.restore_image, machines)
each(Machine.start, machines)
need(within(60, lambda: op("network", "new-history", "--yes").code == 0), "no new history began")
settle().must()
need(all(each(lambda reader: reader.send(reader.address, "saved after the restore"), readers)), "mail was not saved")

say("one member starts on its later disk")
late.restore_image("later")
late.start()
time.sleep(20)
aside = {machine.name: len(list(machine.folder.glob("data/set-aside/*"))) for machine in storage}
say("set aside:", aside)
status = settle("30s")
if status.code:
    within(60, lambda: op("network", "accept-loss", "swarm1", "--yes") and settle("5s").code == 0)
missing = each(lambda reader: reader.restored().fetch(), readers).count([])
others = sum(count for name, count in aside.items() if name != late.name)
verdict(
    not (others or status.code or missing),
    f"the four sound members set {others} logs aside; the status exits {status.code}; {missing} of 6 saved messages are gone",
)
