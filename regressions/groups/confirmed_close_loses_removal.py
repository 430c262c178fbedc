"""After a restore, an admin's device puts back a removal and a close, even if the close was a held leave that they confirmed.

Promises: G2, G4, G15. Control: the admin knows that they are the last one, and closes with `--close`.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore

up()
admin, deputy, member, removed = Worker(), Worker(), Worker(), Worker()
group("team", admin, [deputy, member, removed])
admin("group", "admin", "add", "team", deputy.address, "--wait").must()
deputy("sync").must()
deputy("group", "leave", "team", "--wait").must()

back_up()

if not CONTROL:
    need(admin("group", "leave", "team", "--wait").code == 3, "the last admin's leave was not held")
admin("group", "remove", "team", removed.address, "--wait").must()
admin("group", *(["leave", "team", "--close"] if CONTROL else ["confirm", "team"]), "--wait").must()

restore()

codes = [admin(*words).code for words in (["sync"], ["group", "vouch", "team", "--wait"], ["sync"])]
for device in member, removed:
    device("sync")
states = [device("group", "list").must().lines("group")[0]["group"]["state"] for device in (admin, member, removed)]

member("group", "join", "team")  # What a member is told to do if no admin vouches.
member.send("team", "after the removal", 5)
has_read = "after the removal" in removed.fetch()
verdict(
    states == ["closed", "closed", "removed"] and not has_read,
    f"the admin's sync, vouch and sync exit {codes}; admin, member and removed person say {states}; "
    f"the removed person {'reads' if has_read else 'does not read'} a new post",
)
