"""A swarm's loss is accepted while two members are off. One returns and hands the mail over. It is read, waits its time and expires.
The other member then returns. "Nor does a node that returns" revive expired mail (CHANGELOG.md; C4).

--control: both return together.
"""

import shutil
import signal
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, found, op, run, say, settle

RETENTION = 50
_, _, (first, second, *burnt) = found()
op("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
sender, reader, numbers = Worker(), Worker(), [first.number(), second.number()]
need(sender.send(reader.address, "saved"), "mail does not flow")
wait_for_all_copies([first, second, *burnt])
each(lambda one: one.stop(signal.SIGKILL), [first, second, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", *numbers).code == 0), "they were not declared lost")
admit(Machine("t1"), Machine("t2"))
need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
settle().must()
need("last copy" in run("network", "status").out, "the status advises retiring the nodes that have the last copy")


def bring_back(member: Machine) -> None:
    member.start()
    if not within(60, lambda: len(list(member.data.glob("set-aside/*/handed-over"))) == 12):
        op("network", "status")
        say(member.log()[-4000:])
        folders = {log.name: (log / "handed-over").exists() for log in sorted(member.data.glob("set-aside/*"))}
        need(False, f"a hand-over never ended; whether each log is marked: {folders}")


each(bring_back, [first, second] if CONTROL else [first])
need(reader.fetch() == ["saved"], "the mail was not handed over")
time.sleep(RETENTION + 15)
need(within(60, lambda: not reader.restored().fetch()), "the mail never expired")
each(bring_back, [] if CONTROL else [second])
got = reader.restored().fetch()
verdict(not got, f"after the mail has expired, a new device gets {got}")
