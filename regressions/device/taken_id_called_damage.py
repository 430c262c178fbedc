"""`sync` does not call a sound store damaged when a `send` beside it is told that its `--id` is taken. Promises: W3, W15.
Control: the ID is free."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from tempfile import NamedTemporaryFile

from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader, other = Worker(), Worker(), Worker()
spare = sender.restored()
sender("send", reader.address, "first", "--id", "other" if CONTROL else "report", "--wait").must()
with NamedTemporaryFile() as file:
    for _ in range(3):
        file.seek(0)
        file.write(b"DATA" + os.urandom(20_000_000))
        file.flush()
        spare("send", other.address, "--file", file.name, "--timeout", 0).must()
with ThreadPoolExecutor() as pool:
    syncing = pool.submit(spare, "sync")
    time.sleep(0.3)
    sent = spare("send", reader.address, "second", "--id", "report", "--wait")
    need(sent.code == (0 if CONTROL else 2) and not syncing.done(), "the send did not end while `sync` ran")
synced = syncing.result()
verdict("damaged" not in synced.err, f"`sync` exited {synced.code}: {synced.err.strip()}")
