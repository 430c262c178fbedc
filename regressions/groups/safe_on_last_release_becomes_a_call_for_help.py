"""On 0.6.0 a worker asks for help, and answers the next call with "safe". They have a second device, and upgrade. They say nothing
more, so the second board must still say safe.

--control: both answers are given on this release.
"""

from local_network import CONTROL, Worker, need, up, verdict
from releases import up_old, upgrade
from office import join, load, sync

up() if CONTROL else up_old()
registrar = Worker()
load(registrar, "E1,Ann,Goma,\n").must()
ann = join(registrar, "E1")
sync(ann, registrar, ann)
laptop = ann.restored()
sync(laptop, ann, laptop)
for answer in "need-help", "safe":
    registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
    sync(ann)
    ann("roll-call", answer, "--wait").must()


def state() -> str:
    sync(ann, laptop, ann, registrar)
    return str(registrar("roll-call", "board", 2).must().lines("board_entry")[0]["state"])


need(state() == "safe", "the second board never said safe")
upgrade()
after = state()
verdict(after == "safe", f"Ann last said safe, and after the upgrade that board says {after}")
