#!/usr/bin/env python3
"""`pass rotate` never starts a pass that was revoked before. Promise: O21.
Everything is restored, the operator's folder too, and the operator rotates and revokes again, as `new-history` advises.
Control: the operator's folder survived."""

import shutil

from fleet import Machine, found, invite, op, run, settle
from local_network import CONTROL, NET, ROOT, Worker, each, need, verdict


def rotate_and_revoke():
    old = run("network", "invite", "--json").must().lines("invite")[0]["pass"]
    run("network", "pass", "rotate").must()
    op("network", "pass", "revoke", old).must()
    invite()


machines = sum(found(), [])
each(Machine.back_up, machines)
shutil.copytree(NET, ROOT / "folder")
rotate_and_revoke()
thief = Worker()
rotate_and_revoke()
need(not thief.send(thief.address, "before", 4), "pass 2 still works")
each(Machine.switch_off, machines, 20)
each(Machine.restore, machines, 20)
if not CONTROL:
    shutil.rmtree(NET)
    shutil.copytree(ROOT / "folder", NET)
each(Machine.start, machines)
op("network", "new-history", "--yes").must()
settle().must()
need(not thief.send(thief.address, "between", 4), "pass 2 works before any rotation")
rotate_and_revoke()
works = thief.send(thief.address, "after")
verdict(not works, f"after a fresh rotation, a send with the revoked invite is saved: {works}")
