#!/usr/bin/env python3
"""`ok-to-stop` does not count on a member whose log has been overwritten in place.

Promise: O6. Control: nothing is overwritten.
"""

import os
import time

from local_network import CONTROL, ROOT, Worker, run, swarm, verdict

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
time.sleep(4)
code = run("node", "ok-to-stop", *names).code
is_sound = bytes(100_000) not in segment.read_bytes()[100_000:1_100_000]
verdict((code == 0) == is_sound, f"the log is sound: {is_sound}; ok-to-stop for two other members exits {code}")
