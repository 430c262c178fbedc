"""After `new-history`, a restored admin is told that everybody's posts wait for their `group vouch`. Once that has exited 0 with
`--wait`, a member's post must go. Promises: G3, G15. Control: the admin also syncs afterwards."""

from fleet import found, op, say
from local_network import CONTROL, Worker, group, need, verdict

found()
first, member = Worker(), Worker()
group("team", first, [member])
first("sync").must()
admin = first.restored()
admin("sync").must()
op("network", "new-history", "--yes").must()
need("group vouch" in admin("sync").err, "the admin was not asked")
joined = admin("group", "vouch", "team", "--wait").must()
say(joined.out, admin("outbox").out)
if CONTROL:
    admin("sync").must()
sent = member("send", "team", "afterwards", "--wait", "--timeout", 10)
code = member("sync", "--timeout", 10).code
verdict(
    code == 0,
    f"the admin's join said {joined.out.strip()}; the post exits {sent.code} and sync {code} {sent.err.strip()}",
)
