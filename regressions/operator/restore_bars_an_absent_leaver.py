"""The backup is made while a member is retiring, and later mail still reaches it. Every other node is then restored. That member is off,
and is declared lost. When it returns, it must be let in, to hand over the mail that only it has (M5, O8). The sender is offline.

--control: it is not retiring in the backup.
"""

import signal

from copies import wait_for_all_copies
from fleet import Machine, found, numbers, op, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, members = found(storage=6)
away, *restored = machines = members + directory + relays
sender, *readers = each(lambda _: Worker(), range(7))
name = numbers()[away.name]
if not CONTROL:
    op("node", "retire", name, "--no-wait").must()
each(lambda one: one.process.send_signal(signal.SIGSTOP), machines)
each(lambda one: one.back_up(keys=True), machines)
each(lambda one: one.process.send_signal(signal.SIGCONT), machines)
op("node", "retire", name, "--cancel").must()
settle().must()
need(all(sender.send(one.address, "saved") for one in readers), "mail does not flow")
op("node", "ready", name, "--wait", "60s").must()
wait_for_all_copies(members)
each(lambda one: one.switch_off(signal.SIGKILL), machines)

each(Machine.restore_image, restored)
each(Machine.start, restored)
need(within(60, lambda: not op("node", "declare-lost", name).code), "it was not declared lost")
need(within(60, lambda: not op("network", "new-history", "--yes").code), "no new history began")
settle().must()
is_barred = within(6, lambda: away.name not in numbers())
away.start()
within(60, lambda: all(each(Worker.fetch, readers, 4)))
lost = sum(not one.shown for one in readers)
verdict(not lost, f"{lost} of {len(readers)} saved texts never came; the member was barred: {is_barred}")
