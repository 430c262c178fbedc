"""New storage nodes that no middle can reach get no mail and replace nobody, and the status names them. Promises: B2, O2, O8.
Control: nothing is barred, and the old nodes retire."""

from firewall import restart_barred
from fleet import Machine, found, op, settle
from local_network import CONTROL, Worker, each, need, verdict

_, relays, old = found()
workers = each(lambda _: Worker(), range(6))
need(all(each(lambda one: workers[0].send(one.address, "saved"), workers[1:])), "mail does not flow")
new = [Machine(f"t{n}", "storage") for n in range(5)]
for diallers, targets in (relays, new), (new, relays):
    for machine in diallers:
        restart_barred(machine, [] if CONTROL else targets)
op("network", "admit", *(one.folder for one in new)).must()
retired = op("node", "retire", *(f"--host={one.name}" for one in old)).code == 0
is_named = "lacks its links" in settle("30s").out
unread = each(lambda one: one.fetch(20), workers[1:]).count([])
verdict(
    not unread and retired == CONTROL != is_named,
    f"{unread} of 5 mailboxes cannot be read; the old nodes retired: {retired}; the status names the new: {is_named}",
)
