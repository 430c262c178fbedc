"""Every node's backup is unpacked over its folder, as `tar -x` does, so a later segment stays. Mail from before the backup must be
readable, at worst after the commands that the guide names, and the status must be Failing while it is not. Promises: O3, O14, O15.
Control: the folder is emptied first."""

import os
import shutil
import signal

from fleet import Machine, found, op, say, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict

machines = sum(found(), [])
sender, reader, other = Worker(), Worker(), Worker()
need(sender.send(reader.address, "before the backup"), "no mail was saved")
each(lambda machine: machine.stop(signal.SIGKILL), machines, 20)  # as a snapshot of running nodes
each(Machine.back_up, machines)
each(Machine.start, machines)
settle().must()
for number in range(4):
    (ROOT / "file").write_bytes(os.urandom(20_000_000))
    sender("send", reader.address, f"file {number}", "--file", ROOT / "file", "--wait").must()

say("everything is restored")
each(Machine.switch_off, machines, 20)
for machine in machines:
    if CONTROL:
        shutil.rmtree(machine.folder)
    shutil.copytree(ROOT / "backup" / machine.name, machine.folder, dirs_exist_ok=True)
each(Machine.start, machines)
op("network", "new-history", "--yes").must()
verdicts, codes = [], []
for _ in range(5):
    status = op("network", "status", "--wait", "30s", "--json")
    verdicts.append(status.lines("network_status")[0]["verdict"])
    if status.code == 0:
        break
    codes.append(op("network", "accept-loss", "swarm1", "--yes").code)
is_saved, shown = other.send(reader.address, "afterwards"), reader.fetch()
verdict(
    shown[:1] == ["before the backup"] and is_saved and verdicts[0] != "degraded",
    f"the status was {verdicts}; accept-loss exited {codes}; new mail is saved: {is_saved}; the reader gets {shown}",
)
