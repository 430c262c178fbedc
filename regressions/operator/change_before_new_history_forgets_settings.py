"""After the backup the retention is raised and a DNS name is set. Everything is restored, and a relay that is gone is evicted first, as the
guide says. `new-history` must still put both back, so that mail lives its time. Promises: C3, C4, O15; CHANGELOG.md. Control: it is declared lost."""

import signal
import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict

directory, relays, storage = found(relays=9, settings=("--expect-nodes", 6, "--retention", "20s"))
machines, gone = directory + relays + storage, relays[0]
sender, reader = Worker(), Worker()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
op("network", "set", "--retention", "14d", "--dns-name", "localhost:1").must()
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
for machine in machines:
    if machine is not gone:
        machine.start()
        time.sleep(0.3)
op("node", "declare-lost", "--host", gone.name).must()
if not CONTROL:
    op("node", "evict", "--host", gone.name, "--yes").must()
op("network", "status", "--wait", "30s")
op("network", "new-history", "--yes").must()
settle().must()
settings = " ".join(run("network", "set").must().out.split())
need(sender.send(reader.address, "kept for 14 days", 30), "no mail was saved")
time.sleep(45)
shown = reader.fetch()
verdict(
    bool(shown) and "localhost" in settings, f"45 s after it was saved the reader gets {shown}; settings: {settings}"
)
