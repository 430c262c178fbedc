"""`fetch` is not slowed by the earlier files of one name: here a year of report.csv from a team of 30. Promise: L1, X1.

Control: as many earlier files, under other names.
"""

import os
import time

from local_network import CONTROL, ROOT, Worker, need, up, verdict

EARLIER, NEW, BYTES = 11_000, 90, 3_000

up()
sender, reader = Worker(), Worker()
folder = ROOT / "reports"
folder.mkdir()
stem = "other" if CONTROL else "report"
for number in range(1, EARLIER + 1):
    (folder / (f"{stem}-{number}.csv" if number > 1 else f"{stem}.csv")).write_bytes(os.urandom(BYTES + number % 500))
for _ in range(NEW):
    (ROOT / "report.csv").write_bytes(os.urandom(BYTES))
    sender("send", reader.address, "--file", ROOT / "report.csv", "--timeout", 0).must()
sender("sync").must()
began = time.monotonic()
printed = reader("fetch", "--downloads", folder).must().lines("message")
took = time.monotonic() - began
need(len(printed) == NEW, "not all were printed")
verdict(took <= 5, f"{NEW} files of 3 kB took {took:.1f} s")
