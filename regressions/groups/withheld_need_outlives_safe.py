"""An answer of "safe" ends your calls for help, on any of your devices (H3). A call for help is withheld from a revoked caller.
The worker then says "safe" on their other device, and both sync.
The reinstated caller must not be sent the call for help that has ended.

--control: they say "safe" on the same device.
"""

from linked_kit import linked, settle
from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, lead, laptop = office("E1,Lead,Goma,Water\nE2,Worker,Goma,Water\n")
sync(registrar, lead, laptop)
phone = linked(laptop)
lead("group", "create", "convoy", "Worker", "--wait").must()
for caller, team in (lead, "convoy"), (registrar, "all-staff"):
    caller("roll-call", "start", team, "Are you safe?", "--wait").must()
    settle(laptop, phone)
laptop("roll-call", "safe", "--wait").must()
registrar("staff", "revoke", "E1", "--wait").must()
settle(laptop, phone)
laptop("roll-call", "need-help", 2, "--wait").must()
settle(laptop, phone)
(laptop if CONTROL else phone)("roll-call", "safe", "--wait").must()
settle(laptop, phone)
registrar("staff", "reinstate", "E1", "--wait").must()
settle(laptop, phone, lead)
state = lead("roll-call", "board").must().lines("board_entry")[0]["state"]
verdict(state == "safe", f"the worker last said safe, and the lead's board says {state}")
