"""Bob has a contact called Clinic, and is in the teams "Clinic" and later "Clinic-2". His post to "Clinic-2" must not reach Ann,
who is only in "Clinic" (W24).

--control: he has no such contact.
"""

from local_network import CONTROL, Worker, up, verdict
from office import load, office, sync

up()
registrar, ann, bob, cy = office("E1,Ann,Goma,\nE2,Bob,Goma,\nE3,Cy,Goma,\n")
if not CONTROL:
    bob("contact", "add", "Clinic", Worker().address).must()
for teams in "Clinic", "Clinic;Clinic-2":
    load(registrar, f"E1,Ann,Goma,Clinic\nE2,Bob,Goma,{teams}\nE3,Cy,Goma,Clinic-2\n", "--wait").must()
    sync(ann, bob, cy)
sent = bob("send", "Clinic-2", "Case 17", "--wait")
for name in ("Clinic", "Clinic-2") if CONTROL else ("Clinic-2 (group)", "Clinic-2-2"):
    bob("send", name, "Hello", "--wait")
names = [group["name"] for group in bob("group", "list").must().lines("group")]
verdict(
    ann.fetch() == ["Hello"] and "Hello" in cy.fetch(),
    f"exit {sent.code}; Ann has {ann.shown}, Cy {cy.fetch()}; Bob's groups are {names}",
)
