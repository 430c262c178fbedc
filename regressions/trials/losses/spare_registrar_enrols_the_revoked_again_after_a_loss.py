"""While the directory keeps its disks, no loss of swarms undoes a revocation (E9, E5).

The registrar's spare device is put away after the import. Amina then enrols, and is later revoked. The swarm is lost, and the
directory is not. Amina's device connects, and sends its lost request to enrol again by itself. The spare connects and vouches.

--control: the registrar's first device connects instead of the spare.
"""

from disasters import attend, burn
from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, swarm, verdict
from office import join, load, sync

members = swarm()
registrar = Worker()
load(registrar, "E1,Amina,Goma,\nE2,Bakari,Goma,\n").must()
colleague = join(registrar, "E2")
sync(registrar, colleague)
spare = linked(registrar)
settle(spare, registrar)
revoked = join(registrar, "E1")
sync(registrar, revoked)
registrar("staff", "revoke", "E1", "--wait").must()
burn(members)
present = registrar if CONTROL else spare
revoked("sync", "--timeout", 10)
attend(present, "all-staff")
for one in revoked, present, revoked, colleague:
    one("sync", "--timeout", 10)
need(present.send("all-staff", "not for the revoked"), "the post was not saved")
states = [
    [line["state"] for line in one("staff", "list").lines("colleague") if line["id"] == "E1"]
    for one in (present, colleague)
]
has_read = "not for the revoked" in revoked.fetch() + revoked.fetch()
verdict(
    not has_read and ["enrolled"] not in states,
    f"the revoked person has {revoked.shown}; the registrar and a colleague list her as {states}",
)
