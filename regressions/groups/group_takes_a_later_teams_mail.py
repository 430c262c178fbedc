"""Ann makes a group "Protection" with Bob. The registrar then puts Bob and Cy in a team of that name. What Bob writes to
"Protection" must not reach Ann (W24), and he must be able to reach both.

--control: the team comes first.
"""

from local_network import CONTROL, up, verdict
from office import load, office, sync

ROWS = "E1,Ann,Goma,\nE2,Bob,Goma,{0}\nE3,Cy,Goma,{0}\n"
up()
registrar, ann, bob, cy = office(ROWS.format("Protection" if CONTROL else ""))
ann("group", "create", "Protection", "Bob", "--wait").must()
sync(bob)
load(registrar, ROWS.format("Protection"), "--wait").must()
sync(bob, cy)
sent = bob("send", "Protection", "Case 17", "--wait")
for name in "Protection-2", "Protection" if CONTROL else "Protection (group)":
    bob("send", name, "Hello", "--wait")
verdict(ann.fetch() == ["Hello"] and "Hello" in cy.fetch(), f"exit {sent.code}; Ann has {ann.shown}, Cy {cy.fetch()}")
