"""K51. Two devices write to Amina before and after one is signed out and the other revoked. She then fetches.
Only the earlier mail must have its name and urgency. Control: she also fetches in between."""

from local_network import CONTROL, up, verdict
from office import copy_of, office, sync

up()
registrar, amina, zoe, john = office("E1,Amina,Goma,\nE2,Zoe,Goma,\nE3,John,Goma,\n")
thieves = [copy_of(zoe), copy_of(john)]
for thief in thieves:
    thief("send", "Amina", "before", "--urgent", "--wait").must()
# An owner process that lingered would hear the news, and refuse to send.
thieves = [copy_of(thief) for thief in thieves]
lines = amina("fetch").must().lines("message") if CONTROL else []
zoe("sign-out").must()
sync(registrar)
registrar("staff", "revoke", "E3", "--wait").must()
for thief in thieves:
    thief("send", "Amina", "after", "--urgent", "--wait")
lines += amina("fetch").must().lines("message")
shown = sorted((line["text"], line["from_name"] or line["doubt"], line["urgent"]) for line in lines)
earlier = [("before", "John", True), ("before", "Zoe", True)]
verdict(shown == [("after", "revoked", False), ("after", "signed_out", False), *earlier], f"she is shown {shown}")
