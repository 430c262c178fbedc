"""Two devices have forgotten the phrase. One signs the other out, and every node is then restored from an earlier backup, so both work again.
The first is seized, and its owner runs `sign-out` on the second, which succeeds. The seized device must fetch nothing after that (V6).

--control: there was no first sign-out.
"""

from local_network import CONTROL, Worker, need, verdict
from rig import back_up_everything, found, op, restore_everything, run, settle

machines = sum(found(), [])
owner, sender = Worker(), Worker()
phrase = run("--home", owner.home, "phrase").must().out
seized = owner.restored()
for device in owner, seized:
    device("phrase", "--forget", stdin=phrase).must()
need(sender.send(owner.address, "before") and seized.fetch() and owner.fetch(), "mail does not flow")
back_up_everything(machines)
if not CONTROL:
    seized("sign-out").must()
restore_everything(machines)
op("network", "new-history", "--yes").must()
settle().must()
owner("sync").must()
owner("sign-out").must()
need(Worker().send(owner.address, "secret"), "the swarm takes no mail")
for _ in range(3):
    seized("sync")
    seized.fetch()
code = owner("fetch").code
verdict(
    "secret" not in seized.shown and not code,
    f"the signed-out device has {seized.shown}, and the owner's fetch exits {code}",
)
