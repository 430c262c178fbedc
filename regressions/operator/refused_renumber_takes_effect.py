#!/usr/bin/env python3
"""A `renumber` that is refused changes nothing: mail is not stored on a relay's host. Promises: W1, O19, P3.
A storage node is moved to a relay's host by mistake, and the operator gives `renumber` every card.
Control: the operator gives them to `admit`."""

import re
import time

from fleet import IP, found, op, run
from local_network import CONTROL, need, verdict

directory, relays, storage = found()
moved = storage[0]
moved.stop()
settings = moved.folder / "node.toml"
text = re.sub(r"(?m)^address = .*", f'address = "{IP}:7400"', settings.read_text())
settings.write_text(re.sub(r"(?m)^host = .*", f'host = "{relays[0].name}"', text))
run("config", "check", "--dir", moved.folder).must()
moved.start()
time.sleep(2)
refused = op(
    "network", "admit" if CONTROL else "renumber", *(machine.folder for machine in directory + relays + storage)
)
need(refused.code in (2, 3), "it was not refused")
time.sleep(10)
status = op("network", "status")
op("node", "list")
verdict(
    "cannot be dialled" in status.out,
    f"it exits {refused.code}; the status then exits {status.code}, and nodes dial the refused address: {'cannot be dialled' not in status.out}",
)
