"""Mail that is saved after `start-over` waits for the retention that the operator last set. Promises: C3, C4, O16.
Control: a pass is rotated after the retention was raised."""

import shutil
import time

from fleet import Machine, found, op, run
from local_network import CONTROL, Worker, each, need, verdict

machines = sum(found(settings=("--expect-nodes", 6, "--retention", "10s")), [])
op("network", "set", "--retention", "30d").must()
if CONTROL:
    run("network", "pass", "rotate").must()
time.sleep(5)
each(Machine.switch_off, machines, 20)
each(lambda machine: shutil.rmtree(machine.folder / "data"), machines)
each(Machine.start, machines)
time.sleep(3)
op("network", "start-over", "--yes", "--timeout", "60s").must()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "hello"), "the send was not saved")
time.sleep(20)
retention = run("network", "set", "--json").must().lines("settings")[0]["retention_seconds"]
shown = reader.fetch()
verdict(shown == ["hello"], f"the retention is {retention} s, and 20 s after the send the reader was shown {shown}")
