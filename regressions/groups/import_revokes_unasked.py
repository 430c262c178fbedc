"""A row is missing from the spreadsheet by mistake. Its person must not be revoked if the coordinator says no at the
terminal, or gives `--revoke 0`, and must be once they say yes. Control: the file lacks nobody."""

import os
import pty
import subprocess

from local_network import CONTROL, PROGRAM, Worker, up, verdict
from office import load

up()
ROWS = "E1,Zoe,Goma,Water\nE2,John,Goma,Water\n"
registrar = Worker()
folder = registrar.home.parent


def state() -> str:
    return str(registrar("staff", "list", "John").must().lines("colleague")[0]["state"])


def answer(word: str) -> str:
    keyboard, terminal = pty.openpty()
    os.write(keyboard, f"{word}\n".encode())
    command = ["staff", "import", folder / "staff.csv", "--invites", folder / "invites"]
    subprocess.run([PROGRAM, "--home", registrar.home, *command], stdin=terminal, capture_output=True)
    return state()


load(registrar, ROWS, "--wait").must()
load(registrar, ROWS if CONTROL else ROWS.splitlines()[0], "--revoke", "0")
states = [state(), answer("no"), answer("revoke")]
verdict(states == ["invited", "invited", "invited" if CONTROL else "revoked"], f"John is {states}")
