"""`repair` does not say "Nothing was lost" when it has lost a queued leave. One page of mail.db is zeroed, that of the group's
row. Promise: W29, G12. Control: a page of an index is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync, team

up()
admin, member, leaver = Worker(), Worker(), Worker()
group("team", admin, [member])
leaver("contact", "add", "admin", admin.address).must()
change(admin, "add", "team", leaver.address)
sync(leaver)
leaver("group", "leave", "team", "--timeout", 0).must()
need(team(leaver)["state"] == "left", "the leave was not taken")
spoil(leaver, "messages_by_id" if CONTROL else "groups")
said = repair(leaver)
codes = [worker("sync").code for worker in (leaver, admin, leaver)]
is_in = leaver.address in team(admin)["members"]
verdict(
    not is_in or "Nothing was lost" not in said,
    f"syncs exit {codes}; still a member: {is_in}; their device says {team(leaver)['state']}; repair: {said}",
)
