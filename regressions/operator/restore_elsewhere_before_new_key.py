"""Everything is restored, at new addresses, from a backup that is older than `replace-key`. The guide's commands must bring the
network back from the operator's present folder. Promises: O15, O17, O18, O22. Control: the key was not replaced."""

import re
import signal
import time

import fleet
from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, ROOT, each, verdict

machines = sum(found(), [])
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
if not CONTROL:
    run("network", "replace-key").must()

say("everything is restored on other machines")
each(lambda machine: machine.switch_off(signal.SIGKILL), machines)
each(Machine.restore_image, machines)
for machine in machines:
    machine.address, settings = f"{fleet.IP}:{next(fleet._ports)}", machine.folder / "node.toml"
    settings.write_text(re.sub(r"(?m)^address = .*$", f'address = "{machine.address}"', settings.read_text()))
    machine.start()
time.sleep(3)
(ROOT / "cards").write_text("".join(run("config", "check", "--dir", one.folder).must().out for one in machines))
codes = {
    "renumber": op("network", "renumber", ROOT / "cards").code,
    "find by address": op("network", "find", machines[0].address).code,
    "find by folder": op("network", "find", machines[0].folder).code,
    "new-history": op("network", "new-history", "--yes", "--timeout", "10s").code,
    "status": settle("20s").code,
}
verdict(not any(codes.values()), f"exit codes: {codes}")
