"""A directory that is set up again from its nodes' keys alone changes nothing until it has heard from the fleet, and so undoes no
revocation. Promises: O33, O14, O21. Control: it is restored from a backup that has `data` too."""

import shutil
import signal
import time

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, NET, Worker, each, verdict

directory, relays, storage = found(relays=9)
shut_out = Worker()
each(Machine.stop, directory)
each(Machine.back_up, directory)
each(Machine.start, directory)
(NET / "invite").write_text(run("network", "pass", "rotate").must().out)
settle().must()
time.sleep(3)
stale = relays.pop()
stale.switch_off()
op("network", "pass", "revoke", 1).must()
time.sleep(3)

say("a power cut, which takes the directory's disks")
each(lambda machine: machine.switch_off(signal.SIGKILL), directory + relays + storage)
each(Machine.restore_image, directory)
if not CONTROL:
    each(lambda machine: shutil.rmtree(machine.folder / "data"), directory)
each(Machine.start, directory)
time.sleep(5)
stale.start()
time.sleep(15)
op("network", "status")
changes = [
    op("network", "set", *words, "--timeout", "8s").code
    for words in (("--replace-after", "1h"), ("--retention", "21d"))
]
each(Machine.start, relays + storage)
if settle("30s").code:
    op("network", "accept-loss", "directory", "--yes")
    op("network", "resume", "--yes").must()
    settle().must()
passes = [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")]
is_in = shut_out.send(shut_out.address, "hello", 8)
verdict(
    passes == [2] and not is_in and 0 not in changes,
    f"{changes.count(0)} changes were made before the fleet reported; passes in use: {passes}; "
    f"the revoked invite {'sends mail' if is_in else 'is refused'}",
)
