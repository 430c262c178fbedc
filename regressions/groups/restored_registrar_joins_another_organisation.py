"""A registrar is restored, and before its first sync runs `rejoin` with another organisation's personal invite. It must stay
the registrar (E9). A restored worker who does the same must be enrolled.

--control: both sync first.
"""

from local_network import CONTROL, Worker, up, verdict
from office import load, sync

up()
first, other = Worker(), Worker()
for registrar in first, other:
    load(registrar, "E1,Zoe,Goma,\nE2,John,Goma,\n", "--wait").must()
    sync(registrar)
restored = first.restored(), Worker().restored()
if CONTROL:
    sync(*restored)
invites = other.home.parent / "invites"
codes = [device("rejoin", "--invite", invites / f"E{row}").code for row, device in enumerate(restored, 1)]
sync(*restored, other, *restored)
roles = [device("status").must().lines("status")[0]["enrolment"]["state"] for device in restored]
verdict((codes, roles) == ([2, 0], ["registrar", "enrolled"]), f"rejoin exits {codes}, and the devices are {roles}")
