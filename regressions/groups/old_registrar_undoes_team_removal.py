"""Amina is taken out of a team, and the registrar's home then goes back to a backup from before that, and syncs. Amina runs
`sign-out`. She must stay out of the team. Control: the backup is from after her removal."""

from local_network import CONTROL, need, up, verdict
from office import copy_of, load, office, sync

up()
registrar, amina, zoe = office("E1,Amina,Goma,Security\nE2,Zoe,Goma,Security\n")
backup = copy_of(registrar)
load(registrar, "E1,Amina,Goma,\nE2,Zoe,Goma,Security\n", "--wait").must()
sync(registrar, amina, zoe)
if CONTROL:
    backup = copy_of(registrar)
sync(backup)
amina("sign-out").must()
sync(backup, backup, zoe)
need(zoe.send("Security", "secret"), "the post was not saved")
verdict("secret" not in amina.fetch(), f"she who was taken out of the team has {amina.shown}")
