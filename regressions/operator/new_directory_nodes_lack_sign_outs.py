"""The swarm burns. The operator moves to new machines as the guide says: new directory nodes, the old ones retired in good order, and then
`accept-loss`. No directory disk fails. "No loss of swarms undoes a sign-out" (CHANGELOG.md, V8).

--control: the loss is accepted with the old directory nodes.
--twice: the loss is accepted first, the directory is replaced while all is Healthy, and the swarm burns again.
"""

import shutil
import signal
import sys

from fleet import Machine, found, numbers, op, run, settle
from local_network import CONTROL, NET, Worker, each, need, verdict, within

directory, _, storage = found()
owner, sender = Worker(), Worker()
thief = owner.restored()
need(sender.send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
owner("sign-out").must()
need(within(10, lambda: settle() and list(NET.glob("deposits/[0-9]*"))), "the folder has no deposit")


def burn() -> None:
    for one in storage:
        one.switch_off(signal.SIGKILL)
        shutil.rmtree(one.folder / "data")


def accept() -> None:
    each(Machine.start, storage)
    need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
    settle().must()


burn()
if "--twice" in sys.argv:
    accept()
for old in [] if CONTROL else directory:
    new = Machine(f"new-{old.name}", "directory")
    new.start()
    op("network", "admit", new.folder).must()
    signs = lambda: ", signs maps" in run("node", "show", numbers()[new.name]).out  # noqa: B023, E731
    need(within(60, signs), "the new node never signed")
    op("node", "retire", "--host", old.name).must()
if "--twice" in sys.argv:
    settle().must()
    burn()
accept()
need(Worker().send(owner.address, "secret", 40), "the swarm takes no mail")
stolen = thief.fetch(30)[1:]
verdict(not stolen, f"the signed-out device reads {stolen}")
