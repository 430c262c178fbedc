"""One of two swarms has three members down when the operator runs `new-history`. The other is whole, and has lost nothing.
Mail that it saves must be readable (B2, C8), or at least the status must name that swarm (O3).

--control: no `new-history`.
"""

import time

from crew import Person
from fleet import Machine, found, numbers, run
from local_network import CONTROL, each, need, verdict

_, _, storage = found(storage=10, settings=("--expect-nodes", 10))
people, number = [Person() for _ in range(10)], numbers()
down, whole = run("swarm", "list", "--json").must().lines("swarm")
members = [one if isinstance(one, int) else one["node"] for one in down["members"]]
each(Machine.stop, [one for one in storage if int(number[one.name][1:]) in members][:3])


def fetch(person):
    return person("fetch", "--timeout", 8).code


readers = [person for person, code in zip(people, each(fetch, people), strict=True) if code == 0]
need(readers, "nobody is on the whole swarm")
if not CONTROL:
    run("network", "new-history", "--yes").must()
time.sleep(15)
sends = [readers[0]("send", one.address, "urgent", "--wait", "--timeout", 8).code for one in readers]
codes = each(fetch, readers)
named = f"swarm{whole['swarm']}" in run("network", "status").out
verdict(not any(codes), f"on the whole swarm, sends exit {sends} and fetches {codes}; the status names it: {named}")
