"""`group join --wait` does not exit 0 on a second device when the worker has left on their first, and an admin has let them go.
Promises: G3, W1. Control: they have not left."""

from local_network import CONTROL, Worker, group, up, verdict

up()
admin, first = Worker(), Worker()
group("team", admin, [first])
second = first.restored()
second("sync").must()
if not CONTROL:
    first("group", "leave", "team", "--wait").must()
admin("sync").must()
joined = second("group", "join", "team", "--wait")
members = [line["address"] for line in admin("group", "members", "team").must().lines("member")]
verdict(
    (joined.code == 0) == (first.address in members),
    f"join exits {joined.code}: {joined.out.strip()}; a member: {first.address in members}",
)
