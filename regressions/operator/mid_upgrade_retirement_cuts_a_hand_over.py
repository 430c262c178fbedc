"""One relay still runs 0.5.0. Every node but one member is restored, and that member returns with the later mail. For a while it
cannot read some logs that it has set aside. The operator retires it. It must stay until it has handed that mail over (M5, O8), and
`retire` must say what it waits for. N3320. The sender is offline. Needs cc.

--control: its logs can be read, and the relay is upgraded too.
"""

import os
import signal
import subprocess
from pathlib import Path

from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, PROGRAM, ROOT, Worker, each, need, verdict, within

OLD = os.environ.get("SWARMPOST_0_5")
need(OLD, "$SWARMPOST_0_5 names no build")
shim = ROOT / "unreadable.so"
words = ["cc", "-shared", "-fPIC", "-o", str(shim), str(Path(__file__).with_name("unreadable.c")), "-ldl"]
need(subprocess.run(words).returncode == 0, "the shim did not build")
directory, relays, members = found(storage=6, program=OLD)
away, *restored = machines = members + directory + relays


def upgrade(machine: Machine) -> None:
    machine.stop()
    machine.start(PROGRAM)
    op("node", "ready", "--host", machine.name, "--wait", "60s").must()


for machine in directory + members + relays[0 if CONTROL else 1 :]:
    upgrade(machine)
sender, *readers = each(lambda _: Worker(), range(25))
name = numbers()[away.name]
each(lambda one: one.process.send_signal(signal.SIGSTOP), machines)
each(lambda one: one.back_up(keys=True), machines)
each(lambda one: one.process.send_signal(signal.SIGCONT), machines)
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
op("node", "ready", name, "--wait", "60s").must()
each(lambda one: one.switch_off(signal.SIGKILL), machines)
each(Machine.restore, restored)
each(Machine.start, restored)
need(within(60, lambda: not op("node", "declare-lost", name).code), "it was not declared lost")
need(within(60, lambda: not op("network", "new-history", "--yes").code), "no new history began")
settle().must()

away.env = {} if CONTROL else {"LD_PRELOAD": str(shim)}
away.start()
op("node", "ready", name, "--wait", "60s").must()
is_explained = "upgraded" in op("node", "retire", name).err
away.stop()
away.env = {}
away.start()
upgrade(relays[0])
within(40, lambda: all(each(Worker.fetch, readers, 4)))
lost = sum(not one.shown for one in readers)
has_left = within(60, lambda: not away.running())
verdict(
    not lost and has_left and is_explained != CONTROL,
    f"{lost} of {len(readers)} saved texts never came; the node has left: {has_left}; `retire` asked for the upgrade: {is_explained}",
)
