"""`staff reinstate` undoes a mistaken revocation: address, name and teams come back (E7, E1). A worker uses their invite, and
an import that lacks their row revokes it before they are admitted. After `reinstate` and syncs they must be enrolled.

--control: they were admitted before that import.
"""

from local_network import CONTROL, Worker, up, verdict
from office import join, load, sync

ANN, BOB = "E1,Ann,Goma,Water\n", "E2,Bob,Goma,Water\n"
up()
registrar = Worker()
load(registrar, ANN + BOB).must()
ann = join(registrar, "E1")
if CONTROL:
    sync(registrar, ann)
load(registrar, BOB, "--revoke", "1").must()
for one in registrar, ann:
    one("sync")
load(registrar, ANN + BOB).must()
registrar("staff", "reinstate", "E1", "--wait").must()
for one in (registrar, ann) * 3:
    last = one("sync")
enrolment = ann("status").lines("status")[0]["enrolment"]
verdict(enrolment["state"] == "enrolled", f"{enrolment['state']}; her sync exits with {last.code}: {last.err.strip()}")
