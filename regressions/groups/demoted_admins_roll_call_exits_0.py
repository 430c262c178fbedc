"""A lead is demoted while offline, and then runs `roll-call start --wait` on a good link. Only an admin calls the roll (H1), so either
the command fails or warns, or members have a call to answer.

--control: the lead syncs first.
"""

from local_network import CONTROL, Worker, group, up, verdict
from office import sync

up()
admin, lead, member = Worker(), Worker(), Worker()
group("convoy", admin, [lead, member])
admin("group", "admin", "add", "convoy", lead.address, "--wait").must()
sync(lead)
admin("group", "admin", "remove", "convoy", lead.address, "--wait").must()
sync(*[lead] * CONTROL)
started = lead("roll-call", "start", "convoy", "Are you safe?", "--wait")
sync(member)
answered = member("roll-call", "need-help", "--wait")
verdict(
    bool(started.code or started.err or not answered.code),
    f"`start` exits with {started.code} and warns {started.err[:80]!r}; the member's `need-help` exits with {answered.code}",
)
