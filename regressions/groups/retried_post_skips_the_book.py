"""A colleague's program keeps trying a post during an outage, and the machine then sleeps. The outage ends, and a member is revoked.
The post, which is stored only on waking, must not reach that member.

--control: it is a letter that is tried during the outage.
"""

import os
import signal
import subprocess
import time

from local_network import CONTROL, group, need, run, spawn, swarm, verdict
from office import office, sync
from owner import owner_of

members = swarm()
registrar, admin, author, gone = office("1,Ada,HQ,\n2,Ben,HQ,\n3,Cy,HQ,\n")
group("private", admin, [author, gone])
sync(author)
for node in members:
    node.stop()
to = admin.address if CONTROL else "private"
spawn(
    "--home",
    author.home,
    "send",
    to,
    "early",
    "--wait",
    "--timeout",
    200,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
time.sleep(14)
asleep = owner_of(author.home)
assert asleep
os.kill(asleep, signal.SIGSTOP)
for node in members:
    node.start()
run("network", "status", "--wait", "40s")
revoked = registrar("staff", "revoke", "3", "--wait")
before = list(gone.fetch())
os.kill(asleep, signal.SIGCONT)
author.send("private", "secret")
need(revoked.code == 0, revoked.err)
need(before == ["hello"], "the post was stored before the revocation")
verdict(gone.fetch() == before, f"the revoked member has {gone.shown}")
