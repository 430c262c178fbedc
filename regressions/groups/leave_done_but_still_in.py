"""After `group leave --wait` exits 0, and an admin has connected, the leaver is out. Promise: G3.

Since the member last connected they were removed and added again, and somebody else was added in between.
Control: nobody is added in between.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync, team

up()
admin, member, newcomer = Worker(), Worker(), Worker()
group("team", admin, [member])
change(admin, "remove", "team", member.address)
if not CONTROL:
    change(admin, "add", "team", newcomer.address)
change(admin, "add", "team", member.address)

left = member("group", "leave", "team", "--wait")
sync(admin, member, admin, member, admin)
need(admin.send("team", "afterwards"), "a post was not saved")
is_in, reads = member.address in team(admin)["members"], "afterwards" in member.fetch()
verdict(
    left.code != 0 or not (is_in or reads),
    f"`group leave --wait` exited {left.code}; still a member: {is_in}; reads later posts: {reads}",
)
