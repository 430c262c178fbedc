"""Every node is started on a backup by mistake, and the status says so. A worker connects, and mail is saved. The nodes then get their own disks
back. That is a second restore: the folder has seen a map that is lost (`map-forked`), and the worker holds it. Either mail must work, or the
status must ask for `new-history`. Promises: O2, L9, B6; CHANGELOG.md ("notices a restore of every node if the operator's folder has seen a map
that is lost"). Control: `new-history` is run at the end."""

import signal
import time

from fleet import Machine, found, op, run, settle
from local_network import CONTROL, Worker, each, need, verdict


def start_on(label):
    each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
    each(lambda machine: machine.restore_image(label), machines)
    for machine in machines:
        machine.start()
        time.sleep(0.3)
    settle()
    return run("network", "status", "--json").lines("network_status")[0]


machines = sum(found(), [])
sender, reader = Worker(), Worker()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
op("network", "set", "--replace-after", "40m").must()
each(Machine.stop, machines, 20)
each(lambda machine: machine.back_up("own", keys=True), machines)
wrong = start_on("backup")
need(wrong["verdict"] == "degraded", "the first restore was not noticed")
need(sender.send(reader.address, "on the wrong disks"), "no mail was saved")
own = start_on("own")
if CONTROL:
    op("network", "new-history", "--yes").must()
sent = sender("send", reader.address, "on their own disks", "--wait", "--timeout", 40)
fetched, status, check = sender("fetch", "--timeout", 20), settle().code, op("check").code
verdict(
    sent.code == 0 and fetched.code == 0 or status != 0,
    f"map {wrong['version']} on the wrong disks, {own['version']} on their own. The status exits {status}, and check {check}. "
    f"The worker's send exits {sent.code} and fetch {fetched.code}: {sent.err[-250:]!r}. The reader gets {reader.fetch()}",
)
