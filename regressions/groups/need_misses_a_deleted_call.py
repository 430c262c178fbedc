"""A worker answers a lead's call, and deletes that conversation. What they then tell the registrar must still reach the lead's
board: "need help", with the note that the lead was given before, and "safe" (H2, H3).

--control: nothing is deleted.
"""

from local_network import CONTROL, up, verdict
from office import office, sync

up()
registrar, lead, ann, bob = office("E1,Lead,Goma,\nE2,Ann,Goma,\nE3,Bob,Goma,\n")
lead("group", "create", "convoy", "Ann", "Bob", "--wait").must()
for caller, group in (lead, "convoy"), (registrar, "all-staff"):
    caller("roll-call", "start", group, "Are you safe?", "--wait").must()
    sync(ann, bob)
ann("roll-call", "safe", 1, "--wait").must()
bob("roll-call", "need-help", 1, "--note", "Bridge", "--wait").must()
for worker in () if CONTROL else (ann, bob):
    worker("delete", "--conversation", "convoy").must()
boards = []
for answer in "need-help", "safe":
    for worker in ann, bob:
        worker("roll-call", answer, 2, "--note", "For the registrar", "--wait").must()
    sync(lead)
    boards.append({it["name"]: (it["state"], it["note"]) for it in lead("roll-call", "board").lines("board_entry")})
RIGHT = [{"Ann": ("needs_help", ""), "Bob": ("needs_help", "Bridge")}, {"Ann": ("safe", ""), "Bob": ("safe", "")}]
verdict(boards == RIGHT, f"after need-help and then safe, the lead's board has {boards}")
