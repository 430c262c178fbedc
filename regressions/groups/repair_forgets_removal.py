"""A post that was queued behind a removal does not reach that person after `repair`. Three neighbouring pages of mail.db are
zeroed, from the group's row to its archive. Promise: G10, G4, W29. Control: only the archive's page is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, group, up, verdict
from teams import sync

up()
admin, member, removed = Worker(), Worker(), Worker()
group("team", admin, [member, removed])
sync(admin)
admin("group", "remove", "team", removed.address, "--timeout", 0).must()
admin("send", "team", "not for the removed", "--timeout", 0).must()
spoil(admin, "group_archives" if CONTROL else "groups", "group_archives")
said = repair(admin)
code = admin("sync").code
verdict(
    "not for the removed" not in removed.fetch(), f"sync exits {code}; the removed has {removed.shown}; repair: {said}"
)
