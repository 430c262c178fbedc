"""`node init`, `network init` and `network replace-key` that failed on a full disk work when they are run again with room.

Promises: O27, O1, O22. Control: the disk has room throughout. It makes a small disk in a mount namespace of its own.
"""

import os
import shutil
import subprocess
import sys
import tempfile

if not os.environ.get("OWN_MOUNTS"):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("set-up failed: no mount namespace")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as scratch:
        own = {**os.environ, "OWN_MOUNTS": "1", "TMPDIR": scratch}
        code = subprocess.run([*unshare, sys.executable, *sys.argv], env=own).returncode
    sys.exit(code)

from local_network import CONTROL, NET, ROOT, need, run, up, verdict

up()
disk = ROOT / "disk"
disk.mkdir()
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", disk]).returncode == 0, "no small disk")
(disk / "operator").mkdir()
for name in "operator.key", "network.toml":
    shutil.copy(NET / name, disk / "operator")
commands = {
    "node init": ("node", "init", "--dir", disk / "node", "--role", "storage", "--address", "127.0.0.1:7400"),
    "network init": ("network", "init", "--dir", disk / "new", "--shared-address", *sorted(NET.glob("nodes/*/card"))),
    "network replace-key": ("network", "replace-key", "--dir", disk / "operator"),
}
stuck = []
for name, words in commands.items():
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4096"], capture_output=True)
        need(run(*words).code != 0, f"`{name}` worked on a full disk")
        (disk / "filler").unlink()
    again = run(*words)
    if again.code:
        print(f"{name}: exit {again.code}: {again.err.strip().replace(str(disk), 'DISK')}")
        stuck.append(name)
verdict(not stuck, f"{len(stuck)} of {len(commands)} commands failed although there was room")
