"""`move-posts` moves a closed group's posts, though one's `--id` has been used in the other group. Promise: G13 (N161).
Control: the other group's post has another ID."""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
change(admin, "create", "next", member.address)
sync(member)
member("send", "next", "for next", "--id", "other" if CONTROL else "monday", "--wait").must()
change(admin, "leave", "team", "--close")
member("send", "team", "for team", "--id", "monday", "--timeout", 0).must()
member("send", "team", "no ID", "--timeout", 0).must()
# They are `unknown`, and not `refused`, if the news of the closure comes while they are on their way.
member("sync")
reasons = [line["reason"] for line in member("outbox").must().lines("message")]
need(reasons == ["the group is closed"] * 2, f"the posts wait for {reasons}")
code = member("group", "move-posts", "team", "next", "--wait").code
verdict({"for team", "no ID"} <= set(admin.fetch()), f"move-posts exits {code}; the admin has {admin.shown}")
