"""A guard that crashes writes no worker's address to its disk, also where core dumps are on.

No address is ever written down (P2), and a seized node gives up none (P18). The guard is started with `node run`, as in a
container, with no limit on core dumps. It then aborts, as it does when memory is refused. Control: it is stopped cleanly.
"""

import os
import resource
import signal
import socket
import subprocess
import time
from pathlib import Path

from own_network import network

from local_network import CONTROL, ROOT, Worker, need, spawn, verdict

ADDRESS = "127.203.171.157"

pattern = Path("/proc/sys/kernel/core_pattern").read_text()
need(pattern[0] not in "|/", "core dumps do not go to the working folder here")
need(resource.getrlimit(resource.RLIMIT_CORE)[1] == resource.RLIM_INFINITY, "core dumps cannot be turned on here")
(disk := ROOT / "disk").mkdir()
os.chdir(disk)
resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
guards = network()["read"]

# New connections to the nodes, which are the worker's, come from an address of its own.
host = guards[0].card["address"].rpartition(":")[0]
subprocess.run(f"ip route add local {host} dev lo src {ADDRESS} table local".split(), check=True)
worker, friend = Worker(), Worker()
follower = spawn("--home", worker.home, "fetch", "--follow", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
need(friend.send(worker.address, "hello") and follower.stdout.readline(), "the follower got no mail")
time.sleep(1)

for guard in guards:
    guard.stop(signal.SIGTERM if CONTROL else signal.SIGABRT)
    for dump in disk.glob("core*"):
        found = dump.read_bytes().count(socket.inet_aton(ADDRESS))
        size = dump.stat().st_size
        dump.unlink()
        if found:
            verdict(
                False,
                f"read guard {guard.name} left a file of {size >> 20} MiB with the worker's address {found} times",
            )
verdict(True, "no read guard left the worker's address on its disk")
