"""`group move-posts` leaves a waiting withdrawal with the post that it withdraws, if that is saved in the old group (CW2).
So the old group hears of it, and the new group is told of no post that it never had. Control: no posts are moved."""

from linked_kit import history, settle
from local_network import CONTROL, Worker, group, up, verdict

up()
admin, member = Worker(), Worker()
group("old", admin, [member])
admin("group", "create", "new", member.address, "--wait").must()
row = admin("send", "old", "Take the NORTH road", "--wait").must().lines("sent")[0]["row"]
settle(member)
admin("withdraw", row, "--timeout", 0).must()
admin("send", "old", "Meant for the new group", "--timeout", 0).must()
if not CONTROL:
    admin("group", "move-posts", "old", "new").must()
settle(admin, member)
post = history(member, "old")[1]
strays = [line for line in history(member, "new") if line.get("kind") == "withdrawal"]
verdict(
    post["withdrawn"] and not strays, f"the old group has {post['text']!r}, and the new one {len(strays)} withdrawals"
)
