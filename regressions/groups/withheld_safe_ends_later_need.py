"""The lead's board says "needs help", and the lead is revoked. The worker says "safe" on the phone, which withholds that from the lead.
They ask for help again on the laptop, which saves that and goes off. The lead is reinstated, and the phone connects. After everybody
has synced, the lead's board must say "needs help" (H3, H5).

--control: the laptop syncs once more before it goes off.
"""

from linked_kit import linked, settle
from local_network import CONTROL, each, up, verdict
from office import office, sync


def last_state(_: int) -> str:
    registrar, lead, laptop = office("E1,Lead,Goma,\nE2,Worker,Goma,\n")
    sync(registrar, lead, laptop)
    phone = linked(laptop)
    lead("group", "create", "convoy", "Worker", "--wait").must()
    for caller, team in (lead, "convoy"), (registrar, "all-staff"):
        caller("roll-call", "start", team, "Are you safe?", "--wait").must()
        settle(laptop, phone)
    laptop("roll-call", "need-help", "--wait").must()
    registrar("staff", "revoke", "E1", "--wait").must()
    settle(laptop, phone)
    phone("roll-call", "safe", "--wait").must()
    settle(phone, laptop)
    laptop("roll-call", "need-help", "--wait").must()
    settle(*[laptop] * CONTROL)
    registrar("staff", "reinstate", "E1", "--wait").must()
    settle(phone)
    settle(laptop, phone, lead)
    return str(lead("roll-call", "board").must().lines("board_entry")[0]["state"])


up()
states = each(last_state, range(2))
verdict(set(states) == {"needs_help"}, f"the workers last asked for help, and the leads' boards say {states}")
