"""A revoked device and a signed-out one have fetched everything, and are put out of all-staff. Neither may tell of a loss.
Somebody who is only taken out of a team still must. Control: the first two stay in."""

from local_network import CONTROL, need, up, verdict
from office import copy_of, office, sync

up()
registrar, amina, zoe, john = office("E1,Amina,Goma,\nE2,Zoe,Goma,Water\nE3,John,Goma,Water\n")
lost = copy_of(amina)
if not CONTROL:
    amina("sign-out").must()
    registrar("staff", "revoke", "E2", "--wait").must()
registrar("group", "remove", "Water", "John", "--wait").must()
sync(registrar)
ran = [device("fetch") if CONTROL else device("fetch", "--follow") for device in (zoe, lost)]
need(CONTROL or [it.code for it in ran] == [3, 3], "a follower was not shut out")
ran += [device(command) for device in (zoe, lost) for command in ("sync", "fetch")]
said, removed = "".join(it.err for it in ran), john("fetch").must().err
verdict('"loss"' not in said and '"loss"' in removed, f"the two say {said!r}, and John {removed!r}")
