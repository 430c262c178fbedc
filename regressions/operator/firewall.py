"""Keeps nodes from dialling others, with a preloaded shim in place of a firewall. Needs cc."""

import shutil
import subprocess
from pathlib import Path

from local_network import ROOT, need

SHIM = ROOT / "firewall.so"
_words = ["cc", "-shared", "-fPIC", "-o", SHIM, Path(__file__).with_suffix(".c"), "-ldl"]
need(shutil.which("cc") and subprocess.run(_words).returncode == 0, "the shim did not build")


def restart_barred(machine, targets):
    """Restarts `machine`, so that it cannot dial `targets`."""
    barred, file = bytearray(1 << 16), ROOT / f"{machine.name}.dials"
    for target in targets:
        barred[int(target.address.rpartition(":")[2])] = 1
    file.write_bytes(barred)
    machine.stop()
    machine.env = {"LD_PRELOAD": str(SHIM), "LINK_DIALS": str(file)}
    machine.start()
