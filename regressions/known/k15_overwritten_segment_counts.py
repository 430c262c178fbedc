#!/usr/bin/env python3
"""`ok-to-stop` does not count on a member whose log has been overwritten in place.

Promise: O6. Control: nothing is overwritten.
"""

import os
import time

from local_network import CONTROL, ROOT, Worker, run, swarm, verdict, within

spoilt, *others = swarm()
worker = Worker()
(ROOT / "file").write_bytes(os.urandom(2_000_000))
worker("send", worker.address, "--file", ROOT / "file", "--wait").must()
names = [f"n{member.listed()['node']}" for member in others[:2]]
time.sleep(5)
segment = max(spoilt.folder.glob("data/groups/*/*.segment"), key=lambda path: path.stat().st_size)
if not CONTROL:
    with segment.open("r+b") as file:
        file.seek(100_000)
        file.write(bytes(1_000_000))
verdicts = []


def may_stop():
    """A yes is right once the 30 parts that were wholly overwritten have been fetched again. Each gets a file of its own."""
    code = run("node", "ok-to-stop", *names).code
    verdicts.append((code, len(list(segment.parent.glob("*.patch")))))
    return code == 0


is_allowed = may_stop() if CONTROL else within(30, may_stop)
verdict(
    is_allowed and (CONTROL or verdicts[-1][1] >= 30), f"ok-to-stop's exit codes, with the entries mended: {verdicts}"
)
