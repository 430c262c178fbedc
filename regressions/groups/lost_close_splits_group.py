"""After a swarm's restore a lost change is put back, so all devices agree and get every saved post. Promises: G15, G2, G1.

The lost change closed the group, and its admin and one member knew of it. Control: it renamed the group.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from restores import back_up, restore
from teams import attend, change, sync

up()
admin, knew, away = Worker(), Worker(), Worker()
group("team", admin, [knew, away])
back_up()
change(admin, *(("rename", "team", "squad") if CONTROL else ("leave", "team", "--close")))
sync(knew)
restore()

attend(admin, knew, admin, knew, away)
[name] = [line["name"] for line in away("group", "list").lines("group")]
is_saved = away.send(name, "is anybody there")
attend(admin, knew, away)
states = [line["group"]["state"] for worker in (knew, away) for line in worker("group", "list").lines("group")]
need(len(states) == 2, "a member lost the group")
has_it = "is anybody there" in knew.fetch()
verdict(
    states[0] == states[1] and has_it == is_saved,
    f"two members' devices say {states}; one's post was saved: {is_saved}; the other has it: {has_it}",
)
