"""Two hosts are destroyed, each with a directory node and a member. Mail goes on. Then one other member reboots cleanly, and the
operator declares all that are gone lost, as the guide says. Saved mail must be readable again. Promises: B1, C2, C26, O20.
Control: only the directory nodes are destroyed, and all members reboot. With --keys the directory nodes are then set up from their keys."""

import shutil
import signal
import sys
import time

from fleet import Machine, invite, op, run, say, settle
from local_network import CONTROL, NET, Worker, each, need, verdict, within

directory = [Machine(f"d{n}", "directory", host=f"s{n}") for n in (1, 2, 3)]
relays, storage = [Machine(f"r{n}", "relay") for n in range(1, 7)], [Machine(f"s{n}", "storage") for n in range(1, 6)]
machines = directory + relays + storage
NET.mkdir()
run("network", "init", *(machine.folder for machine in machines), "--expect-nodes", 6).must()
for machine in machines:
    shutil.copy(NET / "network.toml", machine.folder)
    machine.start()
settle().must()
invite()
listed = {line["address"]: f"n{line['node']}" for line in run("node", "list", "--json").must().lines("node")}
sender, reader = Worker(), Worker()
gone = directory[:2] + ([] if CONTROL else storage[:2])
each(lambda machine: machine.switch_off(signal.SIGKILL), gone)
need(sender.send(reader.address, "saved"), "no mail was saved")

say("a reboot")
rebooted = storage if CONTROL else storage[4:]
each(Machine.switch_off, rebooted)
each(Machine.start, rebooted)
time.sleep(6)
op("network", "status")
code = op("node", "declare-lost", *(listed[machine.address] for machine in gone)).code
if "--keys" in sys.argv:
    for machine in directory[:2]:
        each(shutil.rmtree, [machine.folder / "data", machine.folder / "keys"])
        machine.start()
    time.sleep(5)
    op("network", "accept-loss", "directory", "--yes")
    code = op("node", "declare-lost", *(listed[machine.address] for machine in storage[:2])).code
is_read = within(30, lambda: reader.fetch(5))
op("network", "status")
if not is_read:
    op("network", "accept-loss", "swarm1", "--yes", "--timeout", "8s")
    op("network", "accept-loss", "directory", "--yes", "--timeout", "15s")
verdict(bool(reader.fetch(5)), f"declare-lost exits {code}; the reader gets {reader.shown}")
