"""A node gets a new address as the guide says, and its card is admitted. `network status --wait` must then not exit at once with
"cannot be dialled ... admit the node's new card" for the new address, at which the node answers (O2, O4). N3242.

--control: the operator pauses for 4 s before asking.
"""

import time

import fleet
from fleet import IP, found, op
from local_network import CONTROL, verdict

_, _, storage = found()
for one in storage[:3]:
    one.stop()
    settings = one.folder / "node.toml"
    settings.write_text(settings.read_text().replace(one.address, f"{IP}:{next(fleet._ports)}"))
    op("config", "check", "--dir", one.folder).must()
    one.start()
    time.sleep(3)
    op("network", "admit", one.folder).must()
    time.sleep(4 if CONTROL else 0.3)
    status = op("network", "status", "--wait", "60s")
    if status.code:
        verdict(False, f"exit {status.code}: {status.out.splitlines()[1]}")
verdict(True, "Healthy")
