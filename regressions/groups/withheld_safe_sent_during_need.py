"""No board calls a worker safe while they need help (H3). A laptop withholds a call for help from a caller who was revoked by
mistake. On their phone the worker says "safe", and then asks for help again. The phone goes off. The laptop, which has heard of
both answers, connects after the reinstatement. It must not tell that caller "safe".

--control: the phone only asks for help again, with no "safe" before.
"""

from linked_kit import linked, settle
from local_network import CONTROL, need, up, verdict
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
sync(lead)
first = lead("roll-call", "board").must().lines("board_entry")[0]
registrar("staff", "revoke", "E1", "--wait").must()
settle(laptop, phone)
laptop("roll-call", "need-help", 2, "--wait").must()
settle(laptop, phone)
if not CONTROL:
    phone("roll-call", "safe", "--wait").must()
    settle(phone)
phone("roll-call", "need-help", 2, "--wait").must()
settle(phone, laptop)
registrar("staff", "reinstate", "E1", "--wait").must()
settle(laptop, lead, registrar)
leads, registrars = (it("roll-call", "board").must().lines("board_entry") for it in (lead, registrar))
need(any(it["state"] == "needs_help" for it in registrars), "the registrar has no call for help")
state, is_new = leads[0]["state"], leads[0]["answered_at"] > first["answered_at"]
verdict(state == "needs_help", f"the worker needs help, and the lead's board says {state}; a new answer: {is_new}")
