"""Import this first: it starts the check again with a network, mounts, processes and a cgroup of its own. It needs root."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path


def again(unshared: str, **variables: str) -> int:
    return subprocess.call(["unshare", *unshared.split(), sys.executable, *sys.argv], env=os.environ | variables)


if "FLEET_FOLDER" not in os.environ:
    if os.geteuid():
        print("set-up failed: hosts with users of their own need root")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(again("--mount --cgroup", FLEET_FOLDER=folder))

FOLDER = Path(os.environ["FLEET_FOLDER"])
CGROUP = FOLDER / "cgroups" / f"swarmpost-{FOLDER.name}"

if os.getpid() != 1:
    subprocess.run(["mount", "-t", "tmpfs", "hosts", FOLDER], check=True)
    subprocess.run(["mount", "--mkdir", "-t", "cgroup2", "cgroups", CGROUP.parent], check=True)
    CGROUP.mkdir()
    try:
        # When the check ends, the kernel ends every process of every host.
        sys.exit(again("--net --pid --fork --kill-child --mount-proc"))
    finally:
        for group, _, _ in os.walk(CGROUP, topdown=False):
            os.rmdir(group)
