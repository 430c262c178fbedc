"""An admin changes a group's timer, posts, and hands the group over as the field guide says. The successor was offline meanwhile.
The last timer set wins, and others hear of it with the next message (T2), so the successor must have it, whether it is on or off.

--control: the first admin does not leave.
"""

from local_network import CONTROL, Worker, each, group, need, up, verdict
from office import sync


def timers(wanted: str) -> list[int | None]:
    admin, successor, member = Worker(), Worker(), Worker()
    group("clinic", admin, [successor, member])
    if wanted == "off":
        admin("timer", "clinic", "1h").must()
        need(admin.send("clinic", "on"), "a post was not saved")
        sync(successor, member)
    admin("timer", "clinic", wanted).must()
    need(admin.send("clinic", "changed"), "a post was not saved")
    sync(member)
    admin("group", "admin", "add", "clinic", successor.address, "--wait").must()
    if not CONTROL:
        admin("group", "leave", "clinic", "--wait").must()
    need("changed" in successor.fetch(), "the successor lacks the post")
    return [
        one("send", "clinic", "Case 17", "--wait").must().lines("sent")[0]["disappears_after"]
        for one in (member, successor)
    ]


up()
on, off = each(timers, ["1h", "off"])
verdict(
    on == [3600] * 2 and off == [None] * 2,
    f"the member's and successor's posts have timers {on} after 1h, and {off} after off",
)
