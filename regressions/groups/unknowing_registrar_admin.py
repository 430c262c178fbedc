"""The registrar is made an admin of a private group, and revokes a member before it next syncs. A colleague's later post must
not reach that member.

--control: the registrar is not made an admin.
"""

from local_network import CONTROL, group, up, verdict
from office import office, sync

up()
registrar, admin, author, gone = office("1,Ada,HQ,\n2,Ben,HQ,\n3,Cy,HQ,\n")
group("private", admin, [author, gone], [registrar.address])
sync(registrar)
if not CONTROL:
    admin("group", "admin", "add", "private", registrar.address, "--wait").must()
sync(author)
registrar("staff", "revoke", "3", "--wait").must()
saved = [author.send("private", "secret"), admin.send("private", "admin's secret")]
verdict(gone.fetch() == ["hello"], f"saved: {saved}; the revoked member has {gone.shown}")
