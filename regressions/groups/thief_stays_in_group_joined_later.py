"""Amina has been added to a group by somebody who is no contact, so it is a request on both her devices. She signs the stolen
one out, and then joins. After the admin has synced, the thief must read no more. Control: she joins before she signs out."""

from local_network import CONTROL, Worker, need, run, up, verdict
from office import copy_of, sync

up()
amina, admin = Worker(), Worker()
amina("phrase", "--forget", stdin=run("--home", amina.home, "phrase").must().out).must()
admin("group", "create", "team", amina.address, "--wait").must()
sync(amina)
thief = copy_of(amina)
steps = [("sign-out",), ("group", "join", "team")]
for step in reversed(steps) if CONTROL else steps:
    amina(*step).must()
sync(amina, admin, admin, amina, admin)
need(admin.send("team", "secret"), "the post was not saved")
need("secret" in amina.fetch(), "the member did not get the post")
thief("group", "join", "team")
verdict("secret" not in thief.fetch(), f"the signed-out device has {thief.shown}")
