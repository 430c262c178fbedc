"""Everything is restored to a backup that was made in mid-move, and the folder has seen later maps. The status must ask for `new-history`, and not
say Healthy for as long as the move lasts. Promises: O2, O21, B6; CHANGELOG.md. Control: the move had ended before the backup."""

import os
import time

from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, ROOT, Worker, each, need, verdict

machines = sum(found(), [])
thief = Worker()
(ROOT / "file").write_bytes(os.urandom(12_000_000))
thief("send", thief.address, "--file", ROOT / "file", "--wait").must()
op("network", "set", "--copy-bytes-per-second", 100_000_000 if CONTROL else 100_000).must()
machines.append(new := Machine("new", "storage"))
new.start()
op("network", "admit", new.folder).must()
settle("30s" if CONTROL else "4s")
each(Machine.stop, machines, 20)
each(Machine.back_up, machines)
each(Machine.start, machines)
run("network", "pass", "rotate").must()
op("network", "pass", "revoke", 1).must()
settle("4s")
each(Machine.switch_off, machines, 20)
each(Machine.restore_image, machines)
each(Machine.start, machines)
settle("15s")
codes = [time.sleep(5) or op("network", "status").code for _ in range(5)]
invite()
need(Worker().send(thief.address, "with the present pass"), "the restored network does not serve")
is_let_in = thief.send(thief.address, "with the revoked pass")
verdict(0 not in codes and not is_let_in, f"the status exits {codes}; the revoked pass works: {is_let_in}")
