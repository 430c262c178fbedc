#!/usr/bin/env python3
"""`node retire` is refused, or waits, while the relays that would be left cannot be dialled. Promises: O8, O2, B2.
Two new read guards dial out, but nothing answers at their `address`: here they `listen` on another port.
Control: they listen at their address."""

import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict

found()
worker = Worker()
need(worker.send(worker.address, "saved"), "the send was not saved")
old = [f"n{line['node']}" for line in run("node", "list", "--json").must().lines("node") if line["duty"] == "read"]
new = [Machine(f"x{number}", "relay") for number in range(2)]
for machine in [] if CONTROL else new:
    ip, _, port = machine.address.rpartition(":")
    with open(machine.folder / "node.toml", "a") as settings:
        settings.write(f'\nlisten = "{ip}:{int(port) + 10_000}"\n')
op("network", "admit", "--duty", "read", *(machine.folder for machine in new)).must()
each(Machine.start, new)
waited = settle()
time.sleep(10)
worker("sync", "--timeout", 5)
may_stop, retired = op("node", "ok-to-stop", *old), op("node", "retire", "--no-wait", *old)
time.sleep(10)
op("network", "status")
fetched = worker("fetch", "--timeout", 20)
verdict(
    fetched.code == 0,
    f"status --wait exits {waited.code}, ok-to-stop {may_stop.code}, retire {retired.code}; then fetch exits {fetched.code}",
)
