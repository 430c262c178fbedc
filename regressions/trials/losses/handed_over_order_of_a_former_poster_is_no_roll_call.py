"""Mail that a returning node hands over counts as when it was first saved (M5), so a correction from a caller who has since
been demoted still replaces the first words (H1, VO1).

A poster gives a team an order, which one member fetches, and corrects it. Their turn as a poster then ends, and they go offline.
The swarm is lost, but for one node, which returns later. That member must have the correction on top, and so must another
who had fetched nothing.

--control: there is no loss.
"""

from disasters import attend, bring_back, burn_all_but, open_orders
from linked_kit import history
from local_network import CONTROL, need, verdict
from office import office, sync
from rig import found

_, _, (survivor, *others) = found()
registrar, poster, early, late = office("E1,Amina,Goma,convoy\nE2,Bakari,Goma,convoy\nE3,Chantal,Goma,convoy\n")
registrar("group", "poster", "add", "convoy", poster.address, "--wait").must()
sync(poster)
poster("roll-call", "start", "convoy", "Leave by the NORTH road", "--wait").must()
sync(early)
poster("roll-call", "correct", "North is mined: go SOUTH", "--wait").must()
registrar("group", "poster", "remove", "convoy", poster.address, "--wait").must()
if not CONTROL:
    burn_all_but(survivor, others)
    attend(registrar, "convoy", "all-staff")
    bring_back(survivor)
sync(early, late, early, late)
need(
    all(any("SOUTH" in line["text"] for line in history(one, "convoy")) for one in (early, late)),
    "the correction never came",
)
orders = [open_orders(one) for one in (early, late)]
verdict(orders == [["North is mined: go SOUTH"]] * 2, f"both members have the correction; their open orders: {orders}")
