"""The registrar posts to Ann's private group "Security". The spreadsheet gains a new hire, Cy, in a team "Security". The name still leads
to Ann's group after the import. Then Cy enrols, at a time of his choosing. A name in use must not pass to others unasked (W24), so
the registrar's next post must not reach Cy.

--control: Cy's team has another name.
"""

from local_network import CONTROL, need, up, verdict
from office import join, load, office, sync

up()
registrar, ann = office("E1,Ann,Goma,\n")
sync(registrar, ann)
ann("group", "create", "Security", "registrar", "--wait").must()
sync(registrar)
need(registrar.send("Security", "one"), "a post was not saved")
said = load(registrar, f"E1,Ann,Goma,\nE2,Cy,Goma,{'Guards' if CONTROL else 'Security'}\n", "--wait").must().err
need(registrar.send("Security", "two") and ann.fetch() == ["one", "two"], "the name did not lead to Ann's group")
cy = join(registrar, "E2")
said += registrar("sync").must().err
sent = registrar("send", "Security", "Case 17", "--wait")
got = {"Ann": "Case 17" in ann.fetch(), "Cy": "Case 17" in cy.fetch()}
verdict(not got["Cy"], f"`send` exits with {sent.code}; who got the post: {got}; warnings: {said + sent.err!r}")
