"""A member restored from the phrase reads their group, with no admin. Promises: G6, W26, G2, G1.

The member has been in and out of the group four times, and has been added a fifth time when they restore.
Control: they have been in and out once.
"""

from local_network import CONTROL, Worker, each, need, up, verdict
from teams import change, sync, team

MEMBERS = 6  # It is a race between the member's mailbox and their list of groups.


def is_locked_out(_: int) -> bool:
    admin, member = Worker(), Worker()
    member("contact", "add", "admin", admin.address).must()
    change(admin, "create", "team")
    for _ in range(1 if CONTROL else 4):
        change(admin, "add", "team", member.address)
        sync(member)
        change(admin, "remove", "team", member.address)
    change(admin, "add", "team", Worker().address)
    change(admin, "add", "team", member.address)
    need(admin.send("team", "welcome back"), "the post was not saved")
    device = member.restored()
    sync(device, device, admin, device)
    need(member.address in team(admin)["members"], "the admin does not list the member")
    return "welcome back" not in device.fetch()


up()
locked_out = sum(each(is_locked_out, range(MEMBERS)))
verdict(not locked_out, f"{locked_out} of {MEMBERS} restored members never get the group's saved post")
