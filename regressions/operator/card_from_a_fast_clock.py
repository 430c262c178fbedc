"""A node was set up while its clock was a year fast. The clock is put right, as SwarmpostClockWrong says. The node then moves, and `card` is deleted,
as the guide says for an old copy of a folder. Its new address must be admitted, at worst by following `admit`'s advice. Promise: O18.
Control: the clock was right. It needs libfaketime."""

import os
import time

from fleet import IP, Machine, found, op, settle
from local_network import CONTROL, verdict
from wrong_clock import wrong_clock

found()
if not CONTROL:
    os.environ.update(wrong_clock("+365d"))
node = Machine("late", "storage")
os.environ.pop("LD_PRELOAD", None)
op("network", "admit", node.folder).must()
node.start()
settle().must()
node.stop()
settings = node.folder / "node.toml"
settings.write_text(settings.read_text().replace(node.address, f"{IP}:9999"))
said = []
for _ in range(3):
    (node.folder / "card").unlink(missing_ok=True)
    time.sleep(1.5)
    op("config", "check", "--dir", node.folder).must()
    said.append(op("network", "admit", node.folder).out.split()[0])
node.start()
status = settle("15s")
verdict("Updated" in said, f"admit said {said}, and the status exits {status.code}")
