"""Amina adds Zoe to a group while Zoe is away with a backlog, posts, and later runs `sign-out`. Zoe returns, and must get the
group and its posts. Control: Amina does not sign out."""

import json

from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, amina, zoe = office("E1,Amina,Goma,\nE2,Zoe,Goma,\n")
backlog = "".join(json.dumps({"to": "Zoe", "text": f"old {number}"}) + "\n" for number in range(1500))
registrar("send", "--json-lines", "--wait", "--timeout", 120, stdin=backlog).must()
amina("group", "create", "friends", "Zoe", "--wait").must()
need(amina.send("friends", "before"), "the post was not saved")
if not CONTROL:
    amina("sign-out").must()
sync(registrar, amina)
need(amina.send("friends", "after"), "the post was not saved")
sync(zoe, amina, zoe)
posts = [text for text in zoe.fetch(60) if not text.startswith("old")]
verdict(posts == ["before", "after"], f"of the group's posts, its member has {posts}")
