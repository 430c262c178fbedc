"""A post that was saved while somebody was a member reaches them, or they are told that they missed it.
Promises: B1, G1, G13. Control: nobody is removed."""

from local_network import CONTROL, Worker, group, need, up, verdict
from rig import say, told

up()
admin, member, other = Worker(), Worker(), Worker()
group("team", admin, [member, other])
need(admin.send("team", "before the removal"), "the post was not saved")
if not CONTROL:
    admin("group", "remove", "team", member.address, "--wait").must()
fetched = member("fetch")
say(fetched.code, fetched.err.strip()[:400])
texts = [line["text"] for line in fetched.lines("message")] + member.fetch()
is_told = bool({"expired", "dropped", "unopened", "loss"} & set(told(fetched)))
verdict("before the removal" in texts or is_told, f"the member was shown {texts}; told of missed posts: {is_told}")
