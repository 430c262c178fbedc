"""Ann makes a group about a candidate, under that candidate's name, and adds Bob and Cy. The candidate is then hired. Bob, who
has never used the name, writes to his new colleague. Mail for a person's name must not go to a group (E11, W24).

--control: the group is made after the import, and so gets a number.
"""

from local_network import CONTROL, need, up, verdict
from office import join, load, office, sync

ROWS = "E1,Ann,Goma,\nE2,Bob,Goma,\nE3,Cy,Goma,\n"
HIRED = ROWS + "E4,Dina Okello,Goma,\n"
up()
registrar, ann, bob, cy = office(ROWS)
if CONTROL:
    load(registrar, HIRED, "--wait").must()
sync(ann, bob)
ann("group", "create", "Dina Okello", "Bob", "Cy", "--wait").must()
sync(bob, cy)
load(registrar, HIRED, "--wait").must()
dina = join(registrar, "E4")
sync(dina, registrar, dina, bob)
sent = bob("send", "Dina Okello", "Your salary", "--wait")
need(bob.send("E4", "Welcome") and "Welcome" in dina.fetch(), "the colleague cannot be reached")
group = "Dina Okello-2" if CONTROL else "Dina Okello (group)"
bob("send", group, "She is hired", "--wait")
verdict(cy.fetch() == ["She is hired"], f"exit {sent.code} {sent.err!r}; Dina has {dina.fetch()}, Cy {cy.shown}")
