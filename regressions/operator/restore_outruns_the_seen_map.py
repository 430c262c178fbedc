"""After the backup a pass is revoked, and the operator's folder keeps that map. Everything is restored, without `keys/`, as the manual
says. The status must ask for `new-history`. Promises: O2, B6; CHANGELOG.md ("notices a restore of every node if the operator's folder
has seen a later map"). Control: twenty more changes after the backup.
With --dead there are those too, but one relay does not come back, and is declared lost."""

import signal
import sys
import time

from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict


def status():
    return run("network", "status", "--wait", "30s", "--json").lines("network_status")[0]


directory, relays, storage = found(relays=9)
machines, dead = directory + relays + storage, relays[:1] if "--dead" in sys.argv and not CONTROL else []
sender, reader = Worker(), Worker()
(ROOT / "invite").write_text(run("network", "pass", "rotate").must().out)
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
op("network", "pass", "revoke", 1).must()
for number in range(20 if CONTROL or dead else 0):
    run("network", "set", "--replace-after", f"{40 + number}m").must()
sender("rejoin", "--invite", ROOT / "invite").must()
need(sender.send(reader.address, "after the backup"), "no mail was saved")
seen = status()["version"]

say("everything is restored")
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
for machine in machines:
    if machine not in dead:
        machine.start()
        time.sleep(0.3)
for machine in dead:
    op("node", "declare-lost", "--host", machine.name).must()
after = status()
kinds = [finding["kind"] for finding in after["findings"] if finding["verdict"] != "healthy"]
passes = [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")]
fetched = reader("fetch")
verdict(
    after["verdict"] != "healthy",
    f"the folder saw version {seen}; now {after['version']}, {after['verdict']} {kinds}; guards accept passes {passes}; "
    f"with the revoked one, fetch exits {fetched.code} with {len(fetched.lines('message'))} of 1 message and {fetched.err!r}",
)
