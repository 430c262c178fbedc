"""Another 0.1.0 network's `groups` folder on one member is one bad disk at the upgrade, and hides no mail. Promises: C18, C2, B2.
Control: that member's `groups` is only deleted."""

import os
import shutil

from local_network import CONTROL, NET, PROGRAM, ROOT, each, need, verdict
from rig import Machine, admit, found, run, say, settle

OLD = os.environ.get("SWARMPOST_0_1")
need(OLD, "$SWARMPOST_0_1 is not set")


def network_with_mail(name, mailboxes, letters):
    """Runs a network of 0.1.0, and stops it. Returns its machines, and its readers' homes."""
    machines = sum(found(relays=9, program=OLD), [])
    homes = [ROOT / f"{name}-{number}" for number in range(mailboxes)]

    def write(home):
        address = run("--home", home, "init", "--invite", NET / "invite", program=OLD).must().out.strip()
        for _ in range(letters):
            run("--home", home, "send", address, "saved mail", "--wait", program=OLD).must()

    each(write, homes, 4)
    each(Machine.stop, machines, len(machines))
    return machines, homes


def phrase(home):
    return run("--home", home, "phrase", program=OLD).must().out


machines, _ = network_with_mail("trial", 40, 4)
shutil.move(machines[-1].data / "groups", ROOT / "foreign")
for folder in NET, *(machine.folder for machine in machines), *(machine.runtime for machine in machines):
    shutil.rmtree(folder)
machines, homes = network_with_mail("real", 12, 1)
shutil.rmtree(machines[-1].data / "groups")
if not CONTROL:
    shutil.move(ROOT / "foreign", machines[-1].data / "groups")
for machine in machines:
    machine.reboot()
    machine.start(PROGRAM)
admit(*(Machine(f"middle{n}", "relay") for n in range(3)))  # Release 0.1.0 had none.
status = settle("60s")
say("logs set aside:", [len(list(machine.data.glob("set-aside/*"))) for machine in machines[-5:]])


def finds_nothing(entry):
    """Whether a new device's fetch succeeds, and lacks the message."""
    number, home = entry
    device = ROOT / f"device-{number}"
    run("--home", device, "restore", "--invite", NET / "invite", stdin=phrase(home)).must()
    fetched = run("--home", device, "fetch", "--timeout", 10)
    return "saved mail" not in fetched.out, fetched.code


results = each(finds_nothing, list(enumerate(homes * 8)), 4)
empty, failed = (sum(lacks and (code == 0) == succeeded for lacks, code in results) for succeeded in (True, False))
verdict(
    not empty + failed,
    f"status exited {status.code}; of {len(results)} fetches, {empty} exited 0 without the saved message, and {failed} failed",
)
