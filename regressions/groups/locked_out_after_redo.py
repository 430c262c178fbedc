"""After a swarm's restore, a member whose lost addition is made again reads the group again. Promises: G15, G2, G1.

The swarm loses a rename and an addition. An admin who knew neither makes one change. The member connects, and then the admin
who knew. Control: the member connects only after that admin.
"""

from local_network import CONTROL, Worker, group, need, up, verdict, within
from restores import back_up, restore
from teams import attend, change, sync, team

up()
ann, bob, member, other = (Worker() for _ in range(4))
member("contact", "add", "ann", ann.address).must()
group("team", ann, [bob, other])
change(ann, "admin", "add", "team", bob.address)
sync(bob)
back_up()
change(ann, "admin", "add", "team", other.address)
change(ann, "add", "team", member.address)
sync(member)
need(team(member).get("state") == "active", "the member never joined")
restore()

change(bob, "add", "team", other.address)
attend(bob)
if not CONTROL:
    attend(member)
attend(ann, other, ann)
need(member.address in team(ann)["members"], "the addition was not made again")
sent = ann("send", "team", "afterwards", "--wait", "--timeout", 15)
need(sent.code == 0, f"the post was not saved: {sent.err}")
attend(ann, member, member)
reads = within(15, lambda: "afterwards" in member.fetch())
verdict(
    reads, f"the admin lists the member, whose device says {team(member)['state']!r}; it has the saved post: {reads}"
)
