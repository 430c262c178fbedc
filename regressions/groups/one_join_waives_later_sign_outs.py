"""While the admin is away, Ann signs out an old phone, and Zoe goes on with `group join`. Then Bob's phone is stolen and he signs
it out. Zoe hears of that, and posts. The post must wait (threat-model.md: "the posts of members who have heard wait").

--control: Ann signs nothing out. Zoe still runs `group join`.
"""

from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, up, verdict

up()
admin, ann, bob, zoe = Worker(), Worker(), Worker(), Worker()
for name, one in ("ann", ann), ("bob", bob):
    one("contact", "add", "zoe", zoe.address).must()
    zoe("contact", "add", name, one.address).must()
group("team", admin, [ann, bob, zoe])
stolen = linked(bob)
settle(stolen, bob, admin)
if not CONTROL:
    ann("sign-out").must()
settle(ann, zoe)
zoe("group", "join", "team").must()
bob("sign-out").must()
settle(bob, zoe)
post = zoe("send", "team", "secret", "--wait")
verdict("secret" not in stolen.fetch(), f"the post exits {post.code}, and the stolen phone has {stolen.shown}")
