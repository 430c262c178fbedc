"""The directory and storage go back to backups; the relays, which hold no mail, run on with a later map. The directory sees that its log is
behind that map, so this is no reboot. Somebody must be told that saved mail is gone. Promises: B6, O2, C9. Control: `new-history` is run."""

import signal

from fleet import Machine, found, op, settle
from local_network import CONTROL, Worker, each, need, verdict

directory, relays, storage = found()
machines = directory + storage
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "before") and reader.fetch(), "no mail was saved")
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
op("network", "set", "--replace-after", "40m").must()
need(sender.send(reader.address, "after the backup"), "no mail was saved")
settle().must()
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
each(Machine.start, machines)
status = settle().code
if CONTROL:
    op("network", "new-history", "--yes").must()
    settle()
fetched = reader("fetch")
told = [line for machine in directory for line in machine.log().splitlines() if "WARN" in line]
verdict(
    status != 0 or "loss" in fetched.err,
    f"the status exits {status}; fetch exits {fetched.code} with {len(fetched.lines('message'))} of 1 message and {fetched.err!r}; {told[-2:]}",
)
