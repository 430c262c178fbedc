"""Xavier is in a group of two people from outside. He enrols his address later, and is revoked. Their posts must not reach him (E5, G4).
"unsynced": he does not connect between his admission and his revocation; both outsiders sync after it.
"posts": he syncs in full, and the admin then connects only to post.

--control: he enrols before the group is made.
"""

from local_network import CONTROL, Worker, each, group, up, verdict
from office import load, sync


def leaks(how: str) -> bool:
    registrar, admin, member, xavier = (Worker() for _ in range(4))
    load(registrar, "E1,Xavier,Goma,\n", "--wait").must()
    if not CONTROL:
        group("convoy", admin, [member, xavier])
    xavier("rejoin", "--invite", registrar.home.parent / "invites" / "E1").must()
    sync(xavier, registrar)
    if how == "posts":
        sync(xavier, xavier)
    if CONTROL:
        group("convoy", admin, [member, xavier])
    registrar("staff", "revoke", "E1", "--wait").must()
    if how == "unsynced":
        xavier("sync")
        sync(admin, member, admin)
    admin("send", "convoy", "secret", "--wait", "--timeout", 8)
    return "secret" in xavier.fetch()


up()
WAYS = ["unsynced", "posts"]
leaked = [how for how, has_leaked in zip(WAYS, each(leaks, WAYS), strict=True) if has_leaked]
verdict(not leaked, f"the revoked device read the admin's post in {leaked}")
