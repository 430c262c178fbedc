"""On a network of the default size, a status from the monitor's folder sees a saved message. Every node then goes back to a backup.
The next status from that folder must tell of it. Promises: O15, O30, and the guide's "anything saved that a shard now lacks".
Control: the network has 12 shards. With --operator, the operator's own folder is used. `--expect N` sets --expect-nodes."""

import sys
import time

from fleet import Machine, found, op, run, say
from local_network import CONTROL, NET, ROOT, Worker, each, need, verdict

size = 6 if CONTROL else sys.argv[sys.argv.index("--expect") + 1] if "--expect" in sys.argv else None
machines = sum(found(settings=("--expect-nodes", size) if size else ()), [])
run("network", "monitor-key", ROOT / "monitor").must()
folder = NET if "--operator" in sys.argv else ROOT / "monitor"
workers = each(lambda _: Worker(), range(3))
need(all(each(lambda worker: worker.send(worker.address, "before"), workers)), "no mail was saved")
op("network", "status", "--dir", folder, "--wait", "20s").must()
first = (folder / "entries-seen").read_bytes() if (folder / "entries-seen").exists() else None
time.sleep(2)
each(Machine.back_up, machines)
need(all(each(lambda worker: worker.send(worker.address, "later"), workers)), "no mail was saved")
time.sleep(2)
op("network", "status", "--dir", folder).must()
say("entries-seen has changed:", first and first != (folder / "entries-seen").read_bytes(), first and first[:200])
each(Machine.restore_image, machines)
each(Machine.start, machines)
status = op("network", "status", "--dir", folder, "--wait", "40s")
need(all(each(lambda worker: worker.restored().fetch(5) == ["before"], workers)), "the later mail was not lost")
say([line for line in machines[0].log().splitlines() if "WARN" in line][-3:])
verdict(
    "new-history" in status.out,
    f"the later mail is gone, and the status exits {status.code}: {status.out.splitlines()[0]}",
)
