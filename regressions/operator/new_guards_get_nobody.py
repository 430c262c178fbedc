"""The runbook for an overloaded guard must spread the present workers over more guards, with no mail lost or held up.
Control: the workers are set up afterwards."""

import urllib.request

from fleet import Machine, found, invite, numbers, op, run, settle
from local_network import CONTROL, Worker, each, verdict


def circuits(relay):
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{relay.metrics}/metrics")
    return sum(int(line.split()[-1]) for line in page if line.startswith(b"swarmpost_guard_circuits_opened"))


def admit(duty, machines):
    each(Machine.start, machines)
    op("network", "admit", "--duty", duty, *(machine.folder for machine in machines)).must()
    settle().must()


def use(worker):
    text = f"hello {len(worker.shown)}"
    return worker.send(worker.address, text) and worker.fetch()[-1:] == [text]


_, relays, _ = found(relays=9)
workers = each(lambda _: Worker(), range(40), 4)
each(use, workers, 4)
duties = {line["host"]: line["duty"] for line in run("node", "list", "--json").must().lines("node")}
shares = {}
for duty in "read", "send":
    old = [relay for relay in relays if duties[relay.name] == duty]
    new = [Machine(f"{duty}{number}", "relay") for number in range(2 * len(old))]
    admit(duty, new)
    # No worker has connected since the admission.
    op("node", "retire", *(numbers()[relay.name] for relay in old)).must()
    if CONTROL:
        invite()
        workers = each(lambda _: Worker(), range(40), 4)
    if not all(all(each(use, workers, 20)) for _ in range(2)):
        verdict(False, f"mail does not flow once the {duty} guards are replaced")
    shares[duty] = [*map(circuits, new)]
verdict(
    all(sum(share > 0 for share in counts) > 3 for counts in shares.values()),
    f"the six new guards of each duty, in place of three, had these requests: {shares}",
)
