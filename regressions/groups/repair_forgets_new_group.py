"""A group that was made offline is still made after `repair` has lost its row. Promise: W29. Control: a page of an index is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, up, verdict
from teams import sync, team

up()
admin, member = Worker(), Worker()
admin("group", "create", "team", member.address, "--announce", "--timeout", 0).must()
spoil(admin, "messages_by_id" if CONTROL else "groups")
said = repair(admin)
sync(admin, member)
verdict(team(member).get("announce") is True, f"the member has {team(member)}; repair: {said}")
