"""A blocked sender's large files do not cross the link. Promise: W25. Control: the block comes before their heads."""

import os

from local_network import CONTROL, ROOT, Worker, up, verdict

up()
worker, pest = Worker(), Worker()
worker("low-data", "on").must()
for number in range(3):
    (ROOT / f"{number}.bin").write_bytes(os.urandom(1_000_000))
    pest("send", worker.address, "look", "--file", ROOT / f"{number}.bin", "--wait").must()
if not CONTROL:
    worker("fetch").must()
worker("contact", "block", pest.address).must()
worker("low-data", "off").must()
before = worker("status").lines("status")[0]["bytes_received"]
printed = worker("fetch").must().lines("message")
used = worker("status").lines("status")[0]["bytes_received"] - before
verdict(
    not printed and used < 500_000,
    f"after the block, {len(printed)} of their files were printed and written, and {used} bytes fetched",
)
