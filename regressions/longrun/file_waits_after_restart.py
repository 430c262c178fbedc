"""Once a swarm is back from an outage of a few seconds, a file is saved within 90 s.

Promises: L4 as docs/reference/retries.md has it, W5. The shard holds 24,000 messages, so its members take a moment to start. Control: no outage.
"""

import http.client
import json
import os
import shutil
import time
from urllib.parse import urlparse

from days import start
from local_network import CONTROL, MEMORY, ROOT, Worker, each, need, swarm, verdict, within

members, reader, canary = swarm(), Worker(), Worker()


def fill(number: int) -> None:
    """The chat page queues far faster than a command can."""
    worker = Worker()
    worker.home = shutil.move(worker.home, MEMORY / f"filler{number}")
    need(worker.send(reader.address, "first"), "a send was not saved")
    key, page = worker("history").lines("conversation")[0]["key"], start(worker, "ui")
    url = urlparse(json.loads(page.stdout.readline())["url"])
    connection, queued = http.client.HTTPConnection(url.netloc), 0
    headers = {"Content-Type": "multipart/form-data; boundary=x", "Origin": f"http://{url.netloc}"}
    while queued < 8000:
        form = f'--x\r\nContent-Disposition: form-data; name="text"\r\n\r\n{queued}\r\n--x--\r\n'
        connection.request("POST", f"{url.path}api/conversations/{key}", form, headers)
        (answer := connection.getresponse()).read()
        queued += answer.status == 200
    time.sleep(1)
    need(within(60, lambda: not worker("outbox").out.strip()), "the shard was not filled")
    page.terminate()


each(fill, range(3))
(file := ROOT / "survey.bin").write_bytes(os.urandom(1_000_000))
sends = []
for _ in range(5):
    senders = each(lambda _: Worker(), range(5), 4)
    each(lambda sender: sender("sync").must(), senders, 4)
    if not CONTROL:
        for member in members:
            member.stop()
        time.sleep(1)
        for member in members:
            member.start()
    for sender in senders:
        sends.append(start(sender, "send", reader.address, "the survey", "--file", file, "--wait", "--timeout", 400))
        time.sleep(0.05)
    need(canary.send(reader.address, "is it back?", 30), "the swarm did not come back")
    back_at = time.monotonic()
    time.sleep(3)
within(back_at + 100 - time.monotonic(), lambda: all(send.poll() is not None for send in sends))
late = sum(send.poll() != 0 for send in sends)
need(
    canary("send", reader.address, "another", "--file", file, "--wait", "--timeout", 10).code == 0,
    "the swarm takes no file",
)
verdict(
    not late,
    f"{late} of {len(sends)} files were still not saved 100 s after the swarm was back (load {os.getloadavg()[0]:.0f})",
)
