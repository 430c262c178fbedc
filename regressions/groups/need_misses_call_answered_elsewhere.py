"""A worker tells the registrar's roll call "safe" on their laptop. Later they ask for help on their phone, which has been off since the
lead's earlier call. "Need help" goes to every call that they answered in the last week (H3), so once every device has synced, the
registrar's board must not say "safe".

--control: the phone syncs before they ask for help.
"""

from linked_kit import linked, settle
from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, lead, laptop = office("E1,Lead,Goma,\nE2,Worker,Goma,\n")
sync(registrar, lead, laptop)
phone = linked(laptop)
lead("group", "create", "convoy", "Worker", "--wait").must()
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
settle(laptop, phone)
laptop("roll-call", "safe", "--wait").must()
settle(laptop, phone)
registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
sync(laptop)
laptop("roll-call", "safe", "--wait").must()
sync(laptop, *[phone] * CONTROL)
phone("roll-call", "need-help", "--wait").must()
settle(phone, laptop, lead, registrar)
states = [
    who("roll-call", "board", "--find", "Worker").must().lines("board_entry")[0]["state"] for who in (lead, registrar)
]
asked = [len(device("needs").must().lines("need")) for device in (phone, laptop)]
verdict(
    states == ["needs_help"] * 2,
    f"the lead's and registrar's boards say {states}; the worker's devices list {asked} needs",
)
