"""A saved call for help comes back after a loss (M1), and mail that waited for a revoked person goes once they are reinstated (E7, H3).

A member's call for help is saved. Its caller is revoked by mistake, before fetching it. The swarm is lost, and the member's
device connects. The caller is then reinstated, and everybody syncs.

--control: the member's device connects only after the reinstatement.
"""

from disasters import attend, burn, entry
from local_network import CONTROL, swarm, verdict
from office import office, sync

members = swarm()
registrar, caller, hurt = office("E1,Amina,Goma,convoy\nE2,Bakari,Goma,convoy\n")
registrar("group", "poster", "add", "convoy", caller.address, "--wait").must()
sync(caller)
caller("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(hurt)
hurt("roll-call", "need-help", "--note", "Two hurt", "--wait").must()
registrar("staff", "revoke", "E1", "--wait").must()
burn(members)
attend(registrar, "convoy", "all-staff")
if not CONTROL:
    hurt("sync", "--timeout", 10)
registrar("staff", "reinstate", "E1", "--wait").must()
codes = [one("sync", "--timeout", 10).code for one in (caller, hurt, hurt, caller)]
state, answer = entry(caller, hurt)["state"], hurt("roll-call", "list").must().lines("roll_call")[0]["answer"]
verdict(
    state == "needs_help",
    f"the board says {state}; the syncs exited with {codes}; the member's answer is {answer['state']}",
)
