"""A new worker who has only IPv6 joins, sends and reads, though just one guard of each duty has IPv6.

Those two are the last of 45 relays, which an invite would not list by their numbers. Control: the worker has IPv4 too.
"""

import signal

from own_addresses import PORT, Phone, configure, fleet, readmit
from local_network import CONTROL, Worker, need, verdict

nodes, phone = fleet(relays=45), Phone()
both = [max(nodes[duty], key=lambda guard: int(guard.listed()["node"])) for duty in ("read", "send")]
for number, guard in enumerate(both, 1):
    guard.stop(signal.SIGTERM)
    configure(guard, more_addresses=f'["[2001:db8::{number}]:{PORT}"]')
    guard.start()
    phone.carry(f"2001:db8::{number}", guard.ip)
readmit(both)
for guard in (nodes["read"] + nodes["send"]) * CONTROL:
    phone.carry(guard.ip, guard.ip)

colleague, newcomers = Worker(), [Worker() for _ in range(3)]
need(all(colleague.send(worker.address, "hello") for worker in newcomers), "a message was not saved")
with phone.inside():
    served = [bool(worker.fetch(timeout=30)) and worker.send(colleague.address, "hi", 30) for worker in newcomers]
verdict(all(served), f"which read and sent: {served}")
