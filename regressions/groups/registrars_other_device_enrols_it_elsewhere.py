"""A coordinator has two devices, and founds an organisation on one. On the other, which has not synced since, they run `rejoin` with a
partner's personal invite. That must be refused, as in N2943, or else the partner can revoke the registrar.

--control: the other device syncs first.
"""

from local_network import CONTROL, Worker, up, verdict
from office import join, load, sync

up()
registrar, partner = Worker(), Worker()
laptop = registrar.restored()
sync(registrar, laptop, registrar)
load(registrar, "E1,Ann,Goma,\n").must()
sync(join(registrar, "E1"), registrar)
load(partner, "X1,Coordinator,Goma,\n").must()
if CONTROL:
    sync(laptop)
joined = laptop("rejoin", "--invite", partner.home.parent / "invites" / "X1")
for one in laptop, partner, laptop:
    one("sync")
partner("staff", "revoke", "X1", "--wait").must()
synced = registrar("sync")
verdict(
    synced.code == 0, f"`rejoin` exits {joined.code}, and the registrar's `sync` {synced.code}: {synced.err.strip()}"
)
