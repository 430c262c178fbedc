"""Small disks for storage nodes. Import `own_mounts` first."""

import os
import shutil
import subprocess

from fleet import Machine, found, run
from local_network import each, need, within


def found_on(size):
    """Returns the storage nodes of a network that serves, each with a file system of that size."""
    _, _, storage = found()
    each(Machine.stop, storage)
    for machine in storage:
        data, old = machine.folder / "data", machine.folder / "old"
        data.rename(old)
        data.mkdir()
        mount = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", data])
        need(mount.returncode == 0, "no small disk")
        shutil.copytree(old, data, dirs_exist_ok=True)
        machine.start()
    # Small disks are Degraded from the start.
    run("node", "ready", *(word for machine in storage for word in ("--host", machine.name)), "--wait", "60s").must()
    need(within(60, lambda: run("check").code == 0), "the network never served")
    return storage


def free(machine):
    """In MiB."""
    facts = os.statvfs(machine.folder / "data")
    return facts.f_bavail * facts.f_frsize >> 20


def send_file(sender, reader, size, timeout=60):
    path = sender.home.with_suffix(".file")
    path.write_bytes(os.urandom(size))
    return sender("send", reader.address, "--file", path, "--wait", "--timeout", timeout)
