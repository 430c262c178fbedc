"""A member enrols, and so puts a book note on the group's record. Another member runs 0.5.0, which knows no such note. They must
get every post, have their own posts delivered, be shown no event, and still be able to leave (G1, R1).

That the note is there shows at the end: an admin who has only posted since shuts the enrolled member out once they are revoked.

--control: the member enrols before the group is made, so there is no note.
"""

import os
from typing import Any

from local_network import CONTROL, Worker, group, need, up, verdict
from office import load, sync
from teams import OldWorker, change, team

need(os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 is not set")


def enrol() -> None:
    xavier("rejoin", "--invite", registrar.home.parent / "invites" / "E1").must()
    sync(xavier, registrar, xavier)


def view() -> list[Any]:
    return [team(old), old("group", "log", "team").must().out]


up()
registrar, admin, xavier, old = Worker(), Worker(), Worker(), OldWorker()
load(registrar, "E1,Xavier,Goma,\n", "--wait").must()
if CONTROL:
    enrol()
old("contact", "add", "admin", admin.address).must()
group("team", admin, [xavier], [old.address])
old.fetch()
sync(old)
before = view()
admin("send", "team", "unread", "--wait").must()
old("send", "team", "queued", "--timeout", 0).must()
if not CONTROL:
    enrol()
xavier("send", "team", "enrolled", "--wait").must()
runs = [old("sync"), old("send", "team", "later", "--wait")]
admin("send", "team", "admin's", "--wait").must()
wrong = [f"it exits with {run.code} and says {run.err!r}" for run in runs if run.code or "arning" in run.err]
wrong += [f"it has {old.shown}"] * (sorted(old.fetch()) != ["admin's", "enrolled", "hello", "unread"])
wrong += [f"it shows {view()} in place of {before}"] * (view() != before)
wrong += [f"the others have {xavier.shown}"] * (not {"queued", "later"} <= set(xavier.fetch()))

registrar("staff", "revoke", "E1", "--wait").must()
admin("send", "team", "secret", "--wait").must()
need("secret" not in xavier.fetch(), "there was no book note")
wrong += ["it lacks the post after the next record"] * ("secret" not in old.fetch())
wrong += [f"it counts {team(old)['member_count']} members"] * (team(old)["member_count"] != 2)
change(old, "leave", "team")
sync(admin)
wrong += ["its leave was lost"] * (team(admin)["member_count"] != 1)
verdict(not wrong, f"on 0.5.0: {wrong}")
