"""A worker behind NAT64 and DNS64, whose guards have only IPv4, reads and sends.

Promise: L9. Control: the worker's device also translates IPv4 addresses itself, as phones do.
"""

from own_addresses import PREFIX, Phone, fleet
from local_network import CONTROL, Worker, need, verdict

nodes = fleet()
guards = nodes["read"] + nodes["send"]
worker, sender = Worker(), Worker()
worker("sync").must()
need(sender.send(worker.address, "hello"), "the message was not saved")
phone = Phone()
for guard in guards:
    phone.carry(PREFIX + guard.ip, guard.ip)
    if CONTROL:
        phone.carry(guard.ip, guard.ip)
phone.records = {
    "ipv4only.arpa": [PREFIX + "192.0.0.170", PREFIX + "192.0.0.171"],
}
with phone.inside():
    has_mail = bool(worker.fetch(timeout=30)) and worker.send(sender.address, "hi", 30)
verdict(has_mail, f"read and sent: {has_mail}, after {len(phone.calls)} connections to {len(set(phone.calls))} guards")
