"""A queued post that `repair` kept whole is sent, or stays in the outbox. Three neighbouring pages of mail.db are zeroed, from
the names to the group's row. Promise: G13, W29. Control: only the names' page is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, group, up, verdict
from teams import sync

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
sync(member)
member("send", "team", "queued report", "--timeout", 0).must()
spoil(member, "conversations", "conversations" if CONTROL else "groups")
said = repair(member)
first, second = member("sync"), member("sync")
waiting = [line["text"] for line in member("outbox").lines("message")]
verdict(
    "queued report" in admin.fetch() + waiting,
    f"sync exits {first.code}, then {second.code}; outbox {waiting}; the admin has {admin.shown}; {first.err.strip()[-170:]}; repair: {said}",
)
