"""A lost member is replaced while its shard is written faster than the copy pace, which is set to 100 kB/s. Promises: B7, C22.
Control: the writing stops."""

import signal
import threading
import time

from local_network import CONTROL, Worker, verdict
from rig import Machine, admit, found, op, random_file, settle

_, _, members = found(settings=("--copy-bytes-per-second", 100_000))
sender, reader, file = Worker(), Worker(), random_file(200_000)
for _ in range(10):
    sender("send", reader.address, "--file", file, "--wait").must()


def write():
    while not CONTROL:
        sender("send", reader.address, "--file", file, "--wait")
        time.sleep(1)


threading.Thread(target=write, daemon=True).start()
number = members[0].number()
members[0].stop(signal.SIGKILL)
op("node", "declare-lost", number).must()
admit(Machine("new"))
began = time.monotonic()
status = settle("120s")
verdict(
    status.code == 0,
    f"a backlog of 20 s: `network status --wait` exited {status.code} after {time.monotonic() - began:.0f} s",
)
