"""A file that takes 15 s to upload is saved, at about its own size in data, although its reader keeps running `fetch` and
`drop` and gets small files from somebody else meanwhile. No node or link fails. Promises: W20, C3, L2, L6, B9.
Control: the reader only fetches."""

import random
import subprocess
import time

from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict
from slow_link import SlowLink

SIZE, RATE, SECONDS = 1_500_000, 100_000, 120
up()
worker, colleague, reader = Worker(), Worker(), Worker()
(ROOT / "survey.bin").write_bytes(b"DATA" + random.randbytes(SIZE))
quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "env": SlowLink(0.05, RATE).env}
began = time.monotonic()
upload = spawn(
    "--home",
    worker.home,
    "send",
    reader.address,
    "survey",
    "--file",
    ROOT / "survey.bin",
    "--wait",
    "--timeout",
    SECONDS,
    **quiet,
)
while upload.poll() is None:
    (ROOT / "note.bin").write_bytes(b"DATA" + random.randbytes(10_000))
    colleague("send", reader.address, "note", "--file", ROOT / "note.bin", "--wait").must()
    reader("fetch").must()
    if not CONTROL:
        reader("drop").must()
    for _ in range(60):
        time.sleep(0.1 * (upload.poll() is None))
took, sent = time.monotonic() - began, worker("status").must().lines("status")[0]["bytes_sent"]
need(sent > SIZE, "the link was too slow for the file to cross it once")
verdict(
    upload.returncode == 0 and sent < SIZE + 1_000_000,
    f"`send --wait` exited {upload.returncode} after {took:.0f} s, having sent {sent / SIZE:.1f} times the file's {SIZE:,} bytes",
)
