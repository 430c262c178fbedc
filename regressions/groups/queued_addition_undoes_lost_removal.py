"""An addition that waited offline does not undo a removal that its author had not seen. One admin queues a new invitation for a
member, the other removes that member, and the network is restored. Promise: G9, G4.
Control: the remover connects first, and the addition is held."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync, team

up()
remover, absent, member, removed = (Worker() for _ in range(4))
group("team", remover, [absent, member, removed])
change(remover, "admin", "add", "team", absent.address)
sync(absent)
back_up()
absent("group", "add", "team", removed.address, "--timeout", 0).must()
change(remover, "remove", "team", removed.address)
sync(member)
restore()
codes = attend(*[remover] * CONTROL + 2 * [absent, remover] + [member])
if not member.send("team", "not for the removed"):
    # Only the remover can say whether the addition was meant to undo the removal.
    need("removing" in remover("outbox").out, "the group waits, and the remover is not asked")
    change(remover, "confirm", "team")
    attend(absent, remover, member)
need("not for the removed" in remover.fetch(), "the group did not go on")
verdict(
    "not for the removed" not in removed.fetch(),
    f"syncs exit {codes}; listed again: {removed.address in team(remover)['members']}; the removed has {removed.shown}",
)
