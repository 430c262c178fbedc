"""A worker asks the lead for help, with a note. Their phone says "safe" while offline. They then ask the registrar for help on the laptop,
which is to go to every recent call (H3). When the phone connects, its older "safe" must not end that on the lead's board (H5).

--control: the first call for help has no note.
"""

from linked_kit import linked, settle
from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, lead, laptop = office("E1,Lead,Goma,\nE2,Worker,Goma,\n")
sync(registrar, lead, laptop)
phone = linked(laptop)
lead("group", "create", "convoy", "Worker", "--wait").must()
for caller, team in (lead, "convoy"), (registrar, "all-staff"):
    caller("roll-call", "start", team, "Are you safe?", "--wait").must()
    settle(laptop, phone)
laptop("roll-call", "need-help", 1, *["--note", "Flat tyre"] * (not CONTROL), "--wait").must()
settle(laptop, phone)
phone("roll-call", "safe", "--timeout", 0).must()
laptop("roll-call", "need-help", 2, "--note", "Under fire", "--wait").must()
settle(phone, laptop, lead, registrar)
states = [
    who("roll-call", "board", "--find", "Worker").must().lines("board_entry")[0]["state"] for who in (lead, registrar)
]
verdict(
    states == ["needs_help"] * 2, f"the worker last asked for help, and the lead's and registrar's boards say {states}"
)
