"""Pass 2 was revoked after the backup, and the folder knows it. After a restore of everything, `pass rotate` must not start it again.
Promise: O21 ("a revoked one never returns"). Control: `new-history` comes first.
With --key the command is `replace-key`, and the invites that it and `network invite` print must work after `new-history` (O22, O15)."""

import sys

from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, NET, Worker, each, need, verdict

KEY = "--key" in sys.argv


def rotate_and_revoke(old):
    run("network", "pass", "rotate").must()
    op("network", "pass", "revoke", old).must()
    invite()


def works(worker):
    return worker.send(worker.address, "hello", 8)


machines = sum(found(), [])
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
rotate_and_revoke(1)
thief = Worker()
rotate_and_revoke(2)
need(not works(thief), "pass 2 still works")
each(Machine.switch_off, machines, 20)
each(Machine.restore_image, machines, 20)
each(Machine.start, machines)
settle()
if CONTROL:
    op("network", "new-history", "--yes").must()
changed = op("network", *(["replace-key"] if KEY else ["pass", "rotate"]))
stolen, handed_out = works(thief), None
if changed.code == 0:
    (NET / "invite").write_text(changed.out)
    handed_out = Worker()
if not CONTROL:
    op("network", "new-history", "--yes").must()
status = settle().code
op("network", "pass", "list")
invite()
still, fresh = not handed_out or works(handed_out), works(Worker())
verdict(
    not stolen and still and fresh,
    f"the revoked invite works after the change: {stolen}. After new-history the status exits {status}, "
    f"the invite that the change printed works: {still}, and a fresh `network invite` works: {fresh}",
)
