"""A device with a held file is signed out, and runs `save`. A follower is revoked. Each must end with 3, and say why.
Control: each runs a plain `fetch`."""

import os
import subprocess

from local_network import CONTROL, ROOT, need, spawn, up, verdict, within
from office import copy_of, office, sync

up()
registrar, amina, zoe = office("E1,Amina,Goma,\nE2,Zoe,Goma,\n")
amina("low-data", "on").must()
(ROOT / "file").write_bytes(os.urandom(300_000))
zoe("send", "Amina", "--file", ROOT / "file", "--wait").must()
sync(amina)
row = amina("history", "Zoe").must().lines("message")[0]["row"]
lost = copy_of(amina)
amina("sign-out").must()
saved = lost("fetch") if CONTROL else lost("save", row, "--timeout", 20)

need(amina.send("Zoe", "hello"), "the text was not saved")
command = ("--home", zoe.home, "--json", "fetch")
if not CONTROL:
    reader = spawn(*command, "--follow", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    need(reader.stdout and "hello" in reader.stdout.readline(), "the follower printed nothing")
registrar("staff", "revoke", "E2", "--wait").must()
if CONTROL:
    reader = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
if not within(20, lambda: reader.poll() is not None):
    reader.kill()
said = reader.communicate()[1]
verdict(
    (saved.code, reader.returncode) == (3, 3) and "signed this one out" in saved.err and "revoked" in said,
    f"`save` exits with {saved.code} {saved.err!r}, and the reader with {reader.returncode} {said!r}",
)
