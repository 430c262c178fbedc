"""On the last release a deputy sets a team's timer, which would go out with their next post. The upgrade then makes them a poster.
If their device still says that new messages disappear, a member's next post must have that timer.

--control: the deputy posts before the upgrade.
"""

from linked_kit import history, settle
from local_network import CONTROL, need, verdict
from office import office, sync
from releases import up_old, upgrade

up_old()
registrar, deputy, member = office("E1,Deputy,Goma,Water\nE2,Member,Goma,Water\n")
registrar("group", "admin", "add", "Water", "E1", "--wait").must()
sync(deputy)
deputy("timer", "Water", "1h").must()
need(not CONTROL or deputy.send("Water", "before"), "the first post was not saved")
sync(deputy)
upgrade()
settle(registrar, deputy)
settle(registrar, member)
need(member.send("Water", "position"), "the member's post was not saved")
sync(deputy)
[told] = deputy("timer", "Water").must().lines("timer")
[got] = [line["disappears_after"] for line in history(deputy, "Water") if line["text"] == "position"]
verdict(
    told["unconfirmed"] or got == told["disappears_after"],
    f"the deputy is told of a timer of {told['disappears_after']} s, and the member's post has {got}",
)
