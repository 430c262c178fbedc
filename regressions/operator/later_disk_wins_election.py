#!/usr/bin/env python3
"""After a restore of everything, one member that starts on its later disk costs no saved mail. Promises: B1, C2, C18, O14.
The backup is older than the retention, so the later disk has compacted its log. Control: it is younger."""

import signal
import time

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found()
machines = directory + relays + storage
readers = each(lambda _: Worker(), range(10))
each(lambda machine: machine.stop(), machines)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()

say("the network runs on, through some power cuts")
for _ in range(3):
    each(lambda machine: machine.switch_off(signal.SIGKILL), storage)
    each(Machine.start, storage)
    settle().must()
    each(lambda reader: [reader.send(reader.address, "old") for _ in range(10)], readers, 4)
if not CONTROL:
    # In place of 14 days.
    op("network", "set", "--retention", "5s", "--yes").must()
    need(within(60, lambda: not any(each(lambda reader: reader.restored().fetch(), readers, 4))), "nothing expired")
    time.sleep(3)
late = storage[-1]
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
late.back_up("later", keys=True)

each(Machine.restore_image, machines)
each(Machine.start, machines)
need(within(60, lambda: op("network", "new-history", "--yes").code == 0), "no new history began")
settle().must()
need("14d" in op("network", "set").out.replace(" days", "d"), "the retention is not the backup's")
need(all(each(lambda reader: reader.send(reader.address, "saved after the restore"), readers)), "mail was not saved")

say("one member starts on its later disk")
late.restore_image("later")
late.start()
time.sleep(15)
say("set aside:", {machine.name: len(list(machine.folder.glob("data/set-aside/*"))) for machine in storage})
status = settle("30s")
fetches = each(lambda reader: reader.restored()("fetch", "--timeout", 10), readers)
say([(fetch.code, len(fetch.lines("message")), fetch.err) for fetch in fetches])
missing = sum(fetch.code == 0 and "saved after the restore" not in fetch.out for fetch in fetches)
verdict(
    not (missing or status.code), f"{missing} of {len(readers)} saved messages are gone; the status exits {status.code}"
)
