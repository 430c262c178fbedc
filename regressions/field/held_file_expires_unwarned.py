"""A worker in low-data mode is warned of a held file that expires within four days, also if it was first seen under a longer retention.

Promise: F8. With --clock, the retention is short throughout, but the device's clock was a month fast at that first fetch (needs libfaketime).
Control: the short retention and the right clock throughout.
"""

import os
import subprocess
import sys
import time

from local_network import CONTROL, PROGRAM, ROOT, Worker, need, run, up, verdict
from wrong_clock import wrong_clock

BY_CLOCK = "--clock" in sys.argv
RETENTION = 45


def shorten() -> None:
    run("network", "set", "--retention", f"{RETENTION}s", "--yes").must()


up()
if CONTROL or BY_CLOCK:
    shorten()
sender, reader = Worker(), Worker()
reader("contact", "add", "sender", sender.address).must()
reader("low-data", "on").must()
(ROOT / "map.pdf").write_bytes(os.urandom(50_000))
sender("send", reader.address, "--file", ROOT / "map.pdf", "--wait").must()
if BY_CLOCK and not CONTROL:
    subprocess.run([PROGRAM, "--home", reader.home, "fetch"], env=os.environ | wrong_clock("+30d"), capture_output=True)
else:
    reader("fetch").must()
need(reader("history", "--waiting").lines("message"), "the file was not held")
shorten()

warnings = looks = 0
deadline = time.monotonic() + 4 * RETENTION
while True:
    time.sleep(4)
    said = [reader(command).must().err for command in ("fetch", "sync", "status")]
    waiting = reader("history", "--waiting").lines("message")
    if not waiting or time.monotonic() > deadline:
        break
    looks += 1
    warnings += any('"expiring"' in words for words in said)
    days_shown = (waiting[0]["file"]["expires_at"] / 1000 - time.time()) / 86400
need(looks, "the file expired at once")
state = reader("history", "sender").must().lines("message")[0]["file"]["state"]
verdict(
    warnings > 0,
    f"{warnings} of {looks} rounds of fetch, sync and status warned; the last gave the file {days_shown:.1f} days, and it is now {state}",
)
