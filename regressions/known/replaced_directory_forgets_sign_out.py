"""A device is signed out. The one swarm burns, and gets its locks back from the directory. The directory's nodes are then replaced
one at a time, as the guide says, and the swarm burns again. The signed-out device must still fetch and drop nothing (V8, V6, C3).

--control: the directory is replaced before the first fire.
"""

import shutil
import signal
import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, run, settle

directory, _, members = found()
owner, sender = Worker(), Worker()
phrase = run("--home", owner.home, "phrase").must().out
thief = owner.restored()
thief("phrase", "--forget", stdin=phrase).must()
need(sender.send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
owner("sign-out", "--phrase", stdin=phrase).must()
need(thief("fetch").code == 3, "the sign-out is not in force")


def burn() -> None:
    for member in members:
        member.stop(signal.SIGKILL)
        shutil.rmtree(member.data)
    each(Machine.start, members)
    need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "the loss was not accepted")
    settle().must()
    time.sleep(5)


def replace_directory() -> None:
    for old in directory:
        admit(new := Machine(f"new-{old.name}", "directory"))
        need(within(60, lambda new=new: "signs maps" in run("node", "show", new.number()).out), "it never signed")
        run("node", "retire", old.number()).must()
        old.stop()
        settle().must()
    time.sleep(5)


for step in (replace_directory, burn, burn) if CONTROL else (burn, replace_directory, burn):
    step()
need(Worker().send(owner.address, "secret", 30), "the swarm takes no mail")
result = thief("fetch")
stolen = [line["text"] for line in result.lines("message")] + thief.fetch()[1:]
verdict(not stolen, f"the signed-out device's fetch exits {result.code}, and shows {stolen}")
