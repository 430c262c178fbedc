"""A leave takes effect when an admin next connects, also one who has just come back to the group. Promise: G12.

Bob once left. Ann adds him again, hands the group over to him and leaves. A member leaves, and then Bob connects.
Control: Bob had never been in the group.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change, sync, team

up()
ann, bob, leaver = Worker(), Worker(), Worker()
bob("contact", "add", "ann", ann.address).must()
group("team", ann, [leaver])
if not CONTROL:
    change(ann, "add", "team", bob.address)
    sync(bob)
    change(bob, "leave", "team")
    sync(ann, bob)
change(ann, "add", "team", bob.address)
change(ann, "admin", "add", "team", bob.address)
change(ann, "leave", "team")
change(leaver, "leave", "team")  # Exit 0: the notice is saved. The leaver never connects again.

sync(bob, bob, bob)
need(team(bob).get("you_are_admin"), "the new admin did not get the group")
stays = leaver.address in team(bob)["members"]
verdict(not stays, f"after 3 syncs of the only admin the leaver is {'still' if stays else 'no longer'} a member")
