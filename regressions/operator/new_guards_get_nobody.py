"""SwarmpostNodeOverloaded says "For a relay, admit more relays". Some of the present workers must then use the new guards, or the overloaded one
is no better off. Control: the workers are set up after the admission."""

import urllib.request

from fleet import Machine, found, invite, op, settle
from local_network import CONTROL, Worker, each, verdict


def circuits(relays):
    pages = (
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{one.metrics}/metrics")
        for one in relays
    )
    return sum(
        int(line.split()[-1]) for page in pages for line in page if line.startswith(b"swarmpost_guard_circuits_opened")
    )


def use(worker):
    return worker.send(worker.address, "hello"), worker.fetch()


_, old, _ = found(relays=9)
workers = each(lambda _: Worker(), range(24), 4)
each(use, workers, 4)
new = [Machine(f"new{number}", "relay") for number in range(9)]
each(Machine.start, new)
op("network", "admit", *(machine.folder for machine in new)).must()
settle().must()
if CONTROL:
    invite()
    workers = each(lambda _: Worker(), range(24), 4)
before = circuits(old)
for _ in range(5):
    each(use, workers, 4)
verdict(
    circuits(new) > 0,
    f"with the relays doubled, the old guards had {circuits(old) - before} links, and the new ones {circuits(new)}",
)
