"""Amina has made a group with Zoe, and is then revoked. After everybody has synced, Zoe posts.
Amina's device must not get that. Control: Zoe made the group."""

from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, amina, zoe = office("E1,Amina,Goma,\nE2,Zoe,Goma,\n")
founder, other = (zoe, amina) if CONTROL else (amina, zoe)
founder("group", "create", "convoy", other.address, "--wait").must()
sync(other)
need(zoe.send("convoy", "before"), "the post was not saved")
registrar("staff", "revoke", "E1", "--wait").must()
sync(registrar, zoe, zoe)
sent = zoe("send", "convoy", "secret", "--wait", "--timeout", 10)
verdict(
    "secret" not in amina.fetch(),
    f"the post exits with {sent.code} {sent.err!r}, and the revoked device has {amina.shown}",
)
