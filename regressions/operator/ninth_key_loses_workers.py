"""The operator's key is replaced eight times before the backup, and once after it, as is a directory node. After a whole restore and
`new-history`, a worker must follow. Promises: O15, O22. Control: it was replaced only once before the backup."""

import signal
import time

from fleet import Machine, found, invite, op, run, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

directory, relays, storage = found()
machines = directory + relays + storage
for _ in range(1 if CONTROL else 8):
    run("network", "replace-key").must()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
run("network", "replace-key").must()
later = Machine("d4", "directory")
later.start()
op("network", "admit", later.folder).must()
need(within(20, lambda: "signs maps" in run("node", "show", "n15").out), "the new node never signed")
time.sleep(1)
invite()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before") and reader.fetch(), "no mail flows")

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), [*machines, later])
each(Machine.restore, machines)
each(Machine.start, machines)
op("network", "new-history", "--yes").must()
settle().must()
sent = sender("send", reader.address, "after", "--wait", "--timeout", 20)
verdict(
    sent.code == 0 and "after" in reader.fetch(),
    f"send exits {sent.code} {sent.err.strip()}; the reader has {reader.shown}",
)
