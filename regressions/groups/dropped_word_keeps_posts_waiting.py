"""After a restore, posts go once every admin has run `group vouch`, even if one admin's other device has run `drop`.

Promises: "Posts go once every admin has" (docs/reference/commands.md), G3. Control: the other device only syncs.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore

up()
first, second, member = Worker(), Worker(), Worker()
group("team", first, [second, member])
first("group", "admin", "add", "team", second.address, "--wait").must()
second("sync").must()
laptop = second.restored()
laptop("sync").must()

back_up()
restore()

first("sync")
first("group", "vouch", "team", "--wait").must()  # This admin is then away for days.

laptop("sync")  # As the program advises.
if not CONTROL:
    laptop("drop").must()
second("sync")
vouched = second("group", "vouch", "team", "--wait").must()
need(vouched.lines("group_changed")[0]["in_force"], "the word was not given")
codes = [device("sync").code for device in (laptop, second, member)]

posted = member("send", "team", "both have vouched", "--wait", "--timeout", 10)
verdict(
    posted.code == 0, f"both admins have vouched with exit 0, the syncs exit {codes}, and the post exits {posted.code}"
)
