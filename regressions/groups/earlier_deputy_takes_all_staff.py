"""On 0.6.0 a deputy is made an admin of all-staff, and demotes the registrar. After the upgrade both sync, and the deputy is revoked.
The registrar must reach all staff again, and nobody else must be an admin (N4009).

--control: the deputy demotes nobody on 0.6.0, and tries that after the upgrade.
"""

from local_network import CONTROL, need, verdict
from office import office, sync
from releases import up_old, upgrade

up_old()
registrar, deputy, worker = office("E1,Deputy,Goma,Water\nE2,Worker,Goma,Water\n")
registrar("group", "admin", "add", "all-staff", "E1", "--wait").must()
sync(deputy)
demotion = "group", "admin", "remove", "all-staff", registrar.address, "--wait"
if not CONTROL:
    deputy(*demotion).must()
upgrade()
if CONTROL:
    deputy(*demotion)
sync(deputy, registrar, deputy)
need(deputy.send("all-staff", "from the deputy"), "the deputy can no longer post")
admins = [
    line["address"] for line in registrar("group", "members", "all-staff").must().lines("member") if line["admin"]
]
revoked = registrar("staff", "revoke", "E1", "--wait")
called = registrar("roll-call", "start", "all-staff", "Evacuate", "--wait")
heard = worker.fetch()
verdict(
    admins == [registrar.address] and revoked.code == called.code == 0 and len(heard) == 2,
    f"{len(admins)} admins; `staff revoke` exits {revoked.code} and a roll call {called.code}; the worker has {heard}",
)
