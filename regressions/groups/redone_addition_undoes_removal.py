"""After a loss, a removed person reads no new post once every admin has vouched. Of three admins, one added and then removed
them, one saw only the addition, and one saw neither and had a change of their own queued. Promise: G4, G15.
Control: the second admin has seen the removal too. --remover-first: the remover connects before the second admin."""

import sys

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
remover, witness, absent, member, removed, other = (Worker() for _ in range(6))
group("team", remover, [witness, absent, member])
change(remover, "admin", "add", "team", witness.address, absent.address)
sync(witness, absent)
back_up()
change(remover, "add", "team", removed.address)
sync(witness)
change(remover, "remove", "team", removed.address)
sync(*[witness] * CONTROL)
absent("group", "add", "team", other.address, "--timeout", 0).must()
restore()
order = [absent, remover, witness] if "--remover-first" in sys.argv else [absent, witness, remover]
codes = attend(*2 * order + [member])
if not member.send("team", "not for the removed"):
    # Only the remover can say whether the addition was meant to undo the removal.
    need("removing" in remover("outbox").out, "the group waits, and the remover is not asked")
    change(remover, "confirm", "team")
    attend(*order, *order, member)
need("not for the removed" in remover.fetch(), "the group did not go on")
verdict(
    "not for the removed" not in removed.fetch(),
    f"syncs exit {codes}; listed again: {removed.address in team(remover)['members']}; the removed has {removed.shown}",
)
