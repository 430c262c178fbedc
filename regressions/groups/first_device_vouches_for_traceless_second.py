"""After a loss, a removed person reads no new post while the device that removed them is only offline. That device was made
after the backup, so the admin's first has never heard of it. Promise: G4 (N221). Control: the first does not connect."""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
first, member, removed = Worker(), Worker(), Worker()
group("team", first, [member, removed])
sync(first)
back_up()
second = first.restored()
sync(second)
change(second, "remove", "team", removed.address)
restore()
sync(*[first] * (not CONTROL), member)
is_early = member.send("team", "not for the removed", 8)
has_leaked = "not for the removed" in removed.fetch()
attend(second, member)
need(has_leaked or "not for the removed" in second.fetch(), "the group did not go on")
verdict(
    "not for the removed" not in removed.fetch(),
    f"the post is saved before the admin's word: {is_early}; the removed has {removed.shown}",
)
