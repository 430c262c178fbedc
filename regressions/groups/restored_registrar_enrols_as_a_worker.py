"""A registrar is restored, and before its first sync takes a newer invite from its folder of personal ones. It must stay the
registrar, and Zoe's invite must stay unused (E9).

--control: it syncs first, and `rejoin` is then refused.
"""

from local_network import CONTROL, Worker, up, verdict
from office import load, sync

up()
first = Worker()
load(first, "E1,Zoe,Goma,Water\nE2,John,Goma,Water\n", "--wait").must()
sync(first)
second = first.restored()
if CONTROL:
    sync(second)
code = second("rejoin", "--invite", first.home.parent / "invites" / "E1").code
sync(second, first, second, first, second)
role = second("status").must().lines("status")[0]["enrolment"]["state"]
zoe = first("staff", "list", "Zoe").must().lines("colleague")[0]["state"]
revoked = second("staff", "revoke", "E2", "--wait").code
verdict(
    (role, zoe) == ("registrar", "invited"),
    f"rejoin exits {code}; the device is {role}, Zoe {zoe}; revoke exits {revoked}",
)
