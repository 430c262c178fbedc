"""A worker behind NAT64 and DNS64, whose guards have only IPv4, reads and sends, though the network has a DNS name too.
Its resolver answers for that name with the translated addresses of all guards.

Promise: L9. Control: the worker's device also translates IPv4 addresses itself, as phones do.
"""

from own_addresses import PORT, PREFIX, Phone, fleet, invite
from local_network import CONTROL, Worker, need, run, verdict

nodes = fleet()
guards = nodes["read"] + nodes["send"]
run("network", "set", "--dns-name", f"relays.example:{PORT}").must()
invite()
worker, sender = Worker(), Worker()
worker("sync").must()
need(sender.send(worker.address, "hello"), "the message was not saved")
phone = Phone()
for guard in guards:
    phone.carry(PREFIX + guard.ip, guard.ip)
    if CONTROL:
        phone.carry(guard.ip, guard.ip)
phone.records = {
    "relays.example": [PREFIX + guard.ip for guard in guards],
    "ipv4only.arpa": [PREFIX + "192.0.0.170", PREFIX + "192.0.0.171"],
}
with phone.inside():
    has_mail = bool(worker.fetch(timeout=30)) and worker.send(sender.address, "hi", 30)
verdict(has_mail, f"read and sent: {has_mail}, after {len(phone.calls)} connections to {len(set(phone.calls))} guards")
