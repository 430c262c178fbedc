#!/usr/bin/env python3
"""`new-history` repeats the changes of passes since the backup, from the operator's folder. Promises: O15, O21.
A guard is seized after the backup, and the runbook is followed. After a whole restore the status asks for that guard,
so the operator evicts it again, and then runs `new-history`.
Control: the operator runs `declare-lost` in place of the second `evict`."""

import time

from fleet import Machine, found, invite, op, run
from local_network import CONTROL, Worker, each, need, verdict

directory, relays, storage = found(relays=9)
machines = directory + relays + storage
thief, reader = Worker(), Worker()
each(Machine.back_up, machines)
seized = relays[0]
op("node", "evict", "--host", seized.name, "--yes").must()
seized.stop()
machines.remove(seized)
run("network", "pass", "rotate").must()
invite()
worker = Worker()
op("network", "pass", "revoke", 1).must()
need(not thief.send(reader.address, "before", 4), "pass 1 still works")

each(lambda machine: machine.switch_off(), machines, 20)
each(Machine.restore, machines, 20)
each(Machine.start, machines)
op("network", "status", "--timeout", "40s")
op("node", *(("declare-lost",) if CONTROL else ("evict", "--yes")), "--host", seized.name).must()
op("network", "new-history", "--yes").must()
time.sleep(3)
op("network", "status")
passes = [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")]
revoked_works, present_works = thief.send(reader.address, "old"), worker.send(reader.address, "new")
verdict(
    present_works and not revoked_works,
    f"passes in use: {passes}; a send with the revoked pass is saved: {revoked_works}; with the present one: {present_works}",
)
