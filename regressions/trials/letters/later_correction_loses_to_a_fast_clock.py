"""Of two corrections from one author's devices, the one that was written and saved later stands (CW1), as with timers (T6).
The first device's clock is an hour fast, and the second has not heard of its correction. Control: both clocks are right."""

import glob
import subprocess
import time

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, spawn, up, verdict

libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
need(libraries, "libfaketime is not installed")
up()
first, reader = Worker(), Worker()
second = linked(first)
row = first("send", reader.address, "NORTH", "--wait").must().lines("sent")[0]["row"]
settle(first, second)
fast = {} if CONTROL else {"LD_PRELOAD": libraries[0], "FAKETIME": "+1h", "DONT_FAKE_MONOTONIC": "1"}
earlier = spawn("--home", first.home, "correct", row, "SOUTH", "--wait", env=fast, stdout=subprocess.DEVNULL)
need(earlier.wait() == 0, "the first correction was not saved")
# Longer than the minute within which two decisions may change places.
time.sleep(70)
code = second("correct", history(second, reader.address)[0]["row"], "EAST", "--wait").code
settle(reader)
standing = [line["text"] for line in history(reader, first.address) if not line["superseded"]]
verdict(
    code != 0 or standing == ["EAST"],
    f"the later `correct EAST --wait` exited with {code}, and the reader has {standing}",
)
