"""A swarm's loss is accepted, and one of its members returns with all the mail. For a while it cannot read the logs that it has set
aside. The operator retires it meanwhile. It must stay until it has handed that mail over (M5, O8). The sender is offline. Needs cc.

--control: its logs can be read.
"""

import signal
import subprocess
from pathlib import Path

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict, within

shim = ROOT / "unreadable.so"
words = ["cc", "-shared", "-fPIC", "-o", str(shim), str(Path(__file__).with_name("unreadable.c")), "-ldl"]
need(subprocess.run(words).returncode == 0, "the shim did not build")
_, _, old = found()
sender, *readers = each(lambda _: Worker(), range(7))
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
each(lambda one: one.switch_off(signal.SIGKILL), old)
hosts = [word for one in old for word in ("--host", one.name)]
need(within(30, lambda: not op("node", "declare-lost", *hosts).code), "they were not declared lost")
# Seven, so that the one which returns has no place, and its retirement nothing else to wait for.
new = [Machine(f"t{n}", "storage") for n in range(7)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
settle().must()

back = old[0]
back.env = {} if CONTROL else {"LD_PRELOAD": str(shim)}
back.start()
op("node", "ready", "--host", back.name, "--wait", "60s").must()
op("node", "retire", "--host", back.name, "--no-wait").must()
# Time to try every log, and to leave.
within(55, lambda: not back.running())
back.stop()
back.env = {}
back.start()
within(40, lambda: all(each(Worker.fetch, readers, 4)))
lost = sum(not one.shown for one in readers)
has_left = within(60, lambda: not back.running())
verdict(not lost and has_left, f"{lost} of {len(readers)} saved texts never came; the node has left: {has_left}")
