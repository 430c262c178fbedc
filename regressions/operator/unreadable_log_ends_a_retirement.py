"""Every node but one member is restored, and that member returns with the later mail. For a while it cannot read some logs that it has set
aside. The operator retires it meanwhile. It must stay until it has handed that mail over (M5, O8). The sender is offline. Needs cc.

--control: its logs can be read.
"""

import signal
import subprocess
from pathlib import Path

from copies import wait_for_all_copies
from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict, within

shim = ROOT / "unreadable.so"
words = ["cc", "-shared", "-fPIC", "-o", str(shim), str(Path(__file__).with_name("unreadable.c")), "-ldl"]
need(subprocess.run(words).returncode == 0, "the shim did not build")
directory, relays, members = found(storage=6)
away, *restored = machines = members + directory + relays
sender, *readers = each(lambda _: Worker(), range(25))
name = numbers()[away.name]
each(lambda one: one.process.send_signal(signal.SIGSTOP), machines)
each(lambda one: one.back_up(keys=True), machines)
each(lambda one: one.process.send_signal(signal.SIGCONT), machines)
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
op("node", "ready", name, "--wait", "60s").must()
wait_for_all_copies(members)
each(lambda one: one.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, restored)
each(Machine.start, restored)
need(within(60, lambda: not op("node", "declare-lost", name).code), "it was not declared lost")
need(within(60, lambda: not op("network", "new-history", "--yes").code), "no new history began")
settle().must()

away.env = {} if CONTROL else {"LD_PRELOAD": str(shim)}
away.start()
op("node", "ready", name, "--wait", "60s").must()
op("node", "retire", name, "--no-wait").must()
# Time to try every log, and to leave.
within(25, lambda: not away.running())
away.stop()
away.env = {}
away.start()
within(40, lambda: all(each(Worker.fetch, readers, 4)))
lost = sum(not one.shown for one in readers)
has_left = within(60, lambda: not away.running())
verdict(not lost and has_left, f"{lost} of {len(readers)} saved texts never came; the node has left: {has_left}")
