#!/usr/bin/env python3
"""After a whole restore from before `replace-key`, with one directory machine gone, the guide's commands bring the
directory back. Promises: O15, O22, C26.
Control: the key was not replaced."""

import time

from fleet import Machine, found, op, run
from local_network import CONTROL, Worker, each, verdict

directory, relays, storage = found()
machines = directory + relays + storage
sender, reader = Worker(), Worker()
each(Machine.switch_off, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
op("network", "status", "--wait", "60s").must()
if not CONTROL:
    run("network", "replace-key").must()
each(Machine.restore_image, machines, 20)
each(Machine.start, [machine for machine in machines if machine is not directory[2]])
time.sleep(5)
op("network", "status", "--timeout", "15s")
for _ in range(2):
    lost = op("node", "declare-lost", "n3")
    renewed = op("network", "new-history", "--yes")
    if renewed.code == 0:
        break
    op("network", "accept-loss", "directory", "--yes")
status, saved = op("network", "status"), sender.send(reader.address, "hello")
verdict(
    renewed.code == 0 and saved,
    f"declare-lost exits {lost.code}, new-history {renewed.code}, status {status.code}; a send is saved: {saved}",
)
