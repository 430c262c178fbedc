"""Every node's disk is lost, `keys/` with `data`, and the nodes are set up again from `node.key`, `node.toml` and `network.toml`.
The operator's folder is intact. After `start-over`, mail waits for the retention that was last set. Promises: C3, C4, O16.
With --new-key, the key has been replaced and one of the first members has been retired: `admit` and `start-over` must still work.
Control: `keys/` survives."""

import shutil
import sys
import time

from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict

NEW_KEY = "--new-key" in sys.argv
directory, relays, storage = found(settings=("--expect-nodes", 6, "--retention", "10s"))
machines = directory + relays + storage
op("network", "set", "--retention", "30d", "--dns-name", "localhost:443").must()
run("network", *(["replace-key"] if NEW_KEY else ["pass", "rotate"])).must()
if NEW_KEY:
    machines.append(later := Machine("later", "storage"))
    later.start()
    op("network", "admit", later.folder).must()
    run("node", "retire", "--host", storage[0].name).must()
    machines.remove(storage[0])
invite()
time.sleep(3)
each(Machine.switch_off, machines, 20)
for machine in machines:
    each(shutil.rmtree, [machine.folder / name for name in (["data"] if CONTROL else ["data", "keys"])])
    machine.start()
time.sleep(3)
codes = {}
if NEW_KEY and "not founded" in op("network", "status").out:
    codes["admit"] = op("network", "admit", later.folder).code
codes["start-over"] = op("network", "start-over", "--yes", "--timeout", "45s").code
if any(codes.values()):
    verdict(False, f"exit codes: {codes}")
settle().must()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "hello"), "the send was not saved")
time.sleep(20)
settings, shown = run("network", "set", "--json").must().lines("settings")[0], reader.fetch()
verdict(
    shown == ["hello"],
    f"the retention is {settings['retention_seconds']} s and the DNS name {settings['dns_name']}; after 20 s the reader gets {shown}",
)
