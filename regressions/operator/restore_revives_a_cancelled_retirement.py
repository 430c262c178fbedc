"""The directory is backed up while storage nodes are retiring. The operator cancels that: "`--cancel` keeps the nodes" (O32). Later those
nodes lose power, and their loss is accepted. The directory is started on its backup, which may be "of any age" (O14). The nodes return,
and must hand their mail over (M5). The sender is offline.

--control: the backup is taken just after the cancellation.
"""

import signal
import time

from fleet import Machine, found, numbers, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, _, old = found()
sender, *readers = each(lambda _: Worker(), range(13), 3)
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
names = [numbers()[one.name] for one in old]
new = [Machine(f"t{n}", "storage") for n in range(5)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
settle().must()


def snapshot() -> None:
    each(lambda one: one.process.send_signal(signal.SIGSTOP), directory)
    each(Machine.back_up, directory)
    each(lambda one: one.process.send_signal(signal.SIGCONT), directory)


op("node", "retire", *names, "--no-wait").must()
if not CONTROL:
    snapshot()
op("node", "retire", *names, "--cancel").must()
if CONTROL:
    snapshot()
settle().must()
each(lambda one: one.switch_off(signal.SIGKILL), old)
need(within(30, lambda: not op("node", "declare-lost", *names).code), "they were not declared lost")
need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
settle().must()
each(Machine.restore_image, directory)
each(Machine.start, directory)
settle().must()
time.sleep(5)
listed = sum(one.name in numbers() for one in old)
each(Machine.start, old)
within(25, lambda: all(each(Worker.fetch, readers, 4)))
op("network", "admit", old[0].folder)
lost = sum(not one.shown for one in readers)
verdict(
    not lost and listed == 5,
    f"{lost} of {len(readers)} saved texts never came; {listed} of 5 kept nodes are on the roster",
)
