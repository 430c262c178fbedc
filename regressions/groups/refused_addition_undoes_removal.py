"""Ada's `group add` of somebody revoked exits with 3. They are reinstated, and another admin adds and then removes them. Ada's
next syncs must not let them in again unasked (G4, G9).

--control: Ada never tries to add them.
"""

from local_network import CONTROL, group, need, up, verdict
from office import office, sync

up()
registrar, ada, ben, cy = office("1,Ada,HQ,\n2,Ben,HQ,\n3,Cy,HQ,\n")
group("private", ada, [ben])
ada("group", "admin", "add", "private", ben.address, "--wait").must()
registrar("staff", "revoke", "3", "--wait").must()
sync(ada)
code = None if CONTROL else ada("group", "add", "private", cy.address, "--wait").code
registrar("staff", "reinstate", "3", "--wait").must()
sync(ben)
ben("group", "add", "private", cy.address, "--wait").must()
cy("sync")
ben("group", "remove", "private", cy.address, "--wait").must()
ada("sync")
need(ben.send("private", "secret"), "the post was not saved")
cy.fetch()
verdict("secret" not in cy.fetch(), f"Ada's addition exited with {code}; the removed member has {cy.shown}")
