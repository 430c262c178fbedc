"""W15, B9: `sync` exits with 5 only for a mailbox that was not reached.

Somebody with two devices has sent some long texts, all saved. Their mailbox of copies has room for only a part of the
next batch. The small quota stands in for a mailbox near 4 GB. With --control the quota stays as it is.
"""

import base64
import os
import time

from local_network import CONTROL, Worker, each, need, run, up, verdict

up()


def prepare(_: int) -> Worker:
    first, reader = Worker(), Worker()
    second = first.restored()
    for device in first, second, first, second, first:
        device("sync").must()
    for size in [5_000] * 3 + [55_000]:
        need(first.send(reader.address, base64.b64encode(os.urandom(size)).decode()), "a text was not saved")
    return first


devices = each(prepare, range(4))
if not CONTROL:
    run("network", "set", "--mailbox-bytes", 20_000).must()
time.sleep(3)
results = each(lambda device: device("sync"), devices)
print(results[0].out, results[0].err)
codes = [result.code for result in results] + each(lambda device: device("sync", "--timeout", 10).code, devices)
verdict(5 not in codes, f"with every node answering and an empty outbox, two syncs each exited with {codes}")
