"""A call for help that "safe" has ended stays ended (H2). A member asks for help, signs other devices out, and says "safe".
A restore loses both answers, so their device sends them again, the first under its old key.

--control: there is no sign-out.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore

up()
admin, member = Worker(), Worker()
group("team", admin, [member])
admin("roll-call", "start", "team", "Are you safe?", "--wait").must()
member("sync").must()
back_up()
member("roll-call", "need-help", "--wait").must()
if not CONTROL:
    member("sign-out").must()
member("roll-call", "safe", "--wait").must()


def state() -> str:
    for one in member, admin:
        one("sync", "--timeout", 15)
    return str(admin("roll-call", "board").must().lines("board_entry")[0]["state"])


need(state() == "safe", "the answers never came")
restore()
seen = [state(), state()]
verdict(seen == ["safe"] * 2, f"after the loss, the board says {seen}")
