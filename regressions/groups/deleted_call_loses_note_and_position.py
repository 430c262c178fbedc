"""A worker asks a lead for help with a note and a position, deletes that call, and asks the registrar for help too.
"An answer that waits to leave still does", and a caller "who had an earlier note or position keeps it" (docs/reference/roll-calls.md).
First the answer is still unsent, as when offline. Then it is saved, and the second request is made on the worker's other device.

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
laptop = bob.restored()
sync(laptop, bob, laptop)
for worker, how in (ann, ["--timeout", 0]), (bob, ["--wait"]):
    worker("roll-call", "need-help", 1, "--note", "Bridge", "--position", "-1.68,29.23", *how).must()
    if not CONTROL:
        worker("roll-call", "delete", 1).must()
ann("roll-call", "need-help", 2, "--wait").must()
sync(bob, laptop)
[number] = [it["number"] for it in laptop("roll-call", "list").lines("roll_call") if it["group"] == "all-staff"]
laptop("roll-call", "need-help", number, "--wait").must()
sync(ann, lead)
board = {it["name"]: (it["note"], it["position"]) for it in lead("roll-call", "board").lines("board_entry")}
verdict(all(note == "Bridge" and place for note, place in board.values()), f"the lead's board has {board}")
