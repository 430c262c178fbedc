"""After `staff revoke --wait` exits with 0, the person's devices fetch nothing, and they are out of the teams (E5, E12).

A fire takes the swarm and the registrar's laptop, and spares the directory. The registrar is restored from a backup of just before,
imports the spreadsheet and vouches, as the guide says. Amina's phone has been seized, so the registrar revokes her.

--control: the laptop survives.
"""

from disasters import attend, burn
from linked_kit import backup, from_backup
from local_network import CONTROL, need, swarm, verdict
from office import load, office

ROWS = "E1,Amina,Goma,convoy\nE2,Bakari,Goma,convoy\n"
members = swarm()
registrar, seized, colleague = office(ROWS)
file = backup(registrar)
burn(members)
if not CONTROL:
    registrar = from_backup(registrar, file)
registrar("sync", "--timeout", 10)
load(registrar, ROWS).must()
attend(registrar, "all-staff", "convoy")
revoked = registrar("staff", "revoke", "E1", "--wait")
need(revoked.code == 0 or not CONTROL, "the revocation was not made")
for one in seized, registrar, colleague, registrar:
    one("sync", "--timeout", 10)
for author, to, text in (
    (registrar, "all-staff", "to all"),
    (colleague, "convoy", "to the team"),
    (colleague, seized.address, "to Amina"),
):
    author.send(to, text, 8)
verdict(
    revoked.code != 0 or not seized.fetch(),
    f"`staff revoke --wait` exited with {revoked.code}; the seized phone then fetched {seized.shown}",
)
