"""No board calls somebody safe whose device knows that they have since asked for help (H3, H5, M1).

A member answers "safe" on a laptop, and later "need help" on their phone. Both are saved, and the laptop hears of the call
for help. The swarm is lost before the caller has fetched either. The laptop connects, and the phone does not.

--control: the call for help was given on the laptop too.
"""

from disasters import attend, burn, entry
from linked_kit import linked, settle
from local_network import CONTROL, Worker, group, need, swarm, verdict

members = swarm()
caller, laptop = Worker(), Worker()
group("team", caller, [laptop])
phone = linked(laptop)
caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
laptop("sync").must()
laptop("roll-call", "safe", "--wait").must()
settle(phone)
(laptop if CONTROL else phone)("roll-call", "need-help", "--note", "Two hurt", "--wait").must()
settle(phone, laptop)
known = laptop("roll-call", "list").must().lines("roll_call")[0]["answer"]
need("Two hurt" in str(known), f"the laptop never heard of the call for help: {known}")
burn(members)
attend(caller, "team")
codes = [laptop("sync", "--timeout", 10).code for _ in range(2)]
caller("sync", "--timeout", 10)
state = entry(caller, laptop)["state"]
verdict(
    state != "safe", f"the laptop knows of the call for help, and its syncs exited with {codes}; the board says {state}"
)
