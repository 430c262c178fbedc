"""Import this first: it starts the check again in a mount namespace of its own, where it can make small disks."""

import os
import subprocess
import sys
import tempfile

if not os.environ.get("OWN_MOUNTS"):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("set-up failed: no mount namespace")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as folder:
        code = subprocess.run(
            [*unshare, sys.executable, *sys.argv], env={**os.environ, "OWN_MOUNTS": "1", "TMPDIR": folder}
        ).returncode
    sys.exit(code)
