"""All that an earlier release's folder remembers is put back after a restore, and outlasts a second one.
Promises: O15, O9, O21, O22, O29, R1. Control: this release made it all."""

import signal

from fleet import Machine, found, numbers, op, run, settle
from local_network import CONTROL, PROGRAM, ROOT, each, verdict
from releases import OLD as RELEASED

OLD = PROGRAM if CONTROL else RELEASED
directory, relays, storage = found(relays=9, program=OLD)
machines, named = directory + relays + storage, numbers(OLD)
op("network", "monitor-key", ROOT / "old", program=OLD).must()
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle(program=OLD).must()

later = Machine("later", "relay", OLD)
for words in (
    f"network admit {later.folder}",
    "node evict --host later --yes",
    "node evict --host r1 --yes",
    f"node retire {named['r2']}",
    f"node evict {named['r2']} --yes",
    f"network monitor-key {ROOT / 'new'}",
    "network replace-key",
    "network pass revoke 1",
    "network set --retention 30d --dns-name localhost:1",
):
    run(*words.split(), program=OLD).must()

found_after = []
for _ in range(2):
    each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
    each(Machine.restore, machines)
    each(lambda machine: machine.start(PROGRAM), machines)
    op("network", "new-history", "--yes", "--timeout", "60s").must()
    op("network", "admit", later.folder)
    settings = run("network", "set", "--json").must().lines("settings")[0]
    found_after.append(
        (
            sorted({"later", "r1", "r2"} & set(numbers())),
            [line["pass"] for line in run("network", "pass", "list", "--json").must().lines("pass")],
            [name for name in ("old", "new") if not run("node", "list", "--dir", ROOT / name).code],
            (settings["retention_seconds"], settings["dns_name"]),
            run("network", "invite").code,
        )
    )
verdict(
    found_after == [([], [2], ["new"], (30 * 86400, "localhost:1"), 0)] * 2,
    f"evicted hosts that are back, passes, working monitors, settings and the exit of `invite`: {found_after}",
)
