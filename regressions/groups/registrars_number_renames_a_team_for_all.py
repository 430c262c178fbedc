"""The spreadsheet has the teams "Clinic" (Ann, Bob) and later "Clinic-2" (Bob, Cy). Bob's post to "Clinic-2" must not reach Ann (W24).
Before that, "Clinic" was a contact of the registrar's, or a colleague's former name. Bob has no contacts.

--control: that was another name.
"""

from local_network import CONTROL, Worker, each, up, verdict
from office import load, office, sync

NAME = "Other" if CONTROL else "Clinic"


def leaks(how: str) -> bool:
    desk = NAME if how == "former name" else "Desk"
    registrar, ann, bob, cy, _ = office(f"E1,Ann,Goma,\nE2,Bob,Goma,\nE3,Cy,Goma,\nE4,{desk},Goma,\n")
    if how == "contact":
        registrar("contact", "add", NAME, Worker().address).must()
    for bobs, cys in ("Clinic", ""), ("Clinic;Clinic-2", "Clinic-2"):
        load(registrar, f"E1,Ann,Goma,Clinic\nE2,Bob,Goma,{bobs}\nE3,Cy,Goma,{cys}\nE4,Desk,Goma,\n", "--wait").must()
        sync(ann, bob, cy)
    bob("send", "Clinic-2", "Case 17", "--wait")
    registrar("send", "Clinic-2", "Case 17", "--wait")
    return "Case 17" in ann.fetch()


up()
WAYS = ["contact", "former name"]
leaked = [how for how, has_leaked in zip(WAYS, each(leaks, WAYS), strict=True) if has_leaked]
verdict(not leaked, f"the other team got the post by {leaked}")
