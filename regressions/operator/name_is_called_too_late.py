"""Every guard that a worker knows has gone silent, and the DNS name leads to new ones. A worker who keeps running `fetch` must recover.
Promise: L9. Each run has `--timeout 5`. Control: it has the default, 30. Needs nft."""

import own_resolver as dns  # isort: skip

import itertools
import subprocess
import time

import fleet
from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict, within

TIMEOUT, NAME = 30 if CONTROL else 5, "relays.example.test"


def relay(number):
    fleet.IP, fleet._ports = f"127.9.0.{number}", itertools.count(7400)
    return Machine(f"new{number}", "relay")


_, old, _ = found(relays=9)
old_ip = fleet.IP
op("network", "set", "--dns-name", f"{NAME}:7400").must()
invite()
away = each(lambda _: Worker(), range(4))
each(lambda worker: worker("sync").must(), away)
new = [relay(number) for number in range(1, 10)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
settle().must()
op("node", "retire", *(word for machine in old for word in ("--host", machine.name))).must()
each(Machine.stop, old)
guards = [line for line in run("node", "list", "--json").must().lines("node") if line["duty"] not in (None, "middle")]
dns.records[NAME] = [line["address"].split(":")[0] for line in guards]
invite()
sender = Worker()
need(all(sender.send(worker.address, "hello") for worker in away), "no mail was saved")
ports = ", ".join(machine.address.split(":")[1] for machine in old)
rules = "add table ip t; add chain ip t c { type filter hook input priority 0; }"
subprocess.run(["nft", f"{rules}; add rule ip t c ip daddr {old_ip} th dport {{ {ports} }} drop"], check=True)
dns.queries.clear()
start = time.monotonic()
got = sum(each(lambda worker: within(60, lambda: worker.fetch(TIMEOUT)), away))
verdict(
    got == 4,
    f"in {time.monotonic() - start:.0f} s of `fetch --timeout {TIMEOUT}`, {got} of 4 got their mail; {len(dns.queries)} look-ups",
)
