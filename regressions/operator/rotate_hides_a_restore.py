"""After the backup the pass is rotated and revoked, and mail is saved. Everything is restored, and the status asks for `new-history`. It must go on
asking after `pass rotate`, since readers have not been told. Promises: O2, B6; CHANGELOG.md. Control: no rotation."""

from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict

machines = sum(found(), [])
each(Machine.stop, machines, 20)
each(lambda machine: machine.back_up(keys=True), machines)
each(Machine.start, machines)
settle().must()
run("network", "pass", "rotate").must()
op("network", "pass", "revoke", 1).must()
invite()
sender, reader = Worker(), Worker()
need(sender.send(reader.address, "after the backup"), "no mail was saved")
settle().must()
each(Machine.switch_off, machines, 20)
each(Machine.restore_image, machines)
each(Machine.start, machines)
need("gone back" in settle().out, "the restore was not noticed")
if not CONTROL:
    op("network", "pass", "rotate").must()
status, fetched = settle().code, reader("fetch")
verdict(
    status != 0,
    f"the status exits {status}; fetch exits {fetched.code} with {len(fetched.lines('message'))} of 1 message and {fetched.err!r}",
)
