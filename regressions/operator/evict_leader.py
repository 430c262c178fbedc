"""Evicting the directory's leader takes it off the roster at once. Promise: O9, and the guide's "at once".
Control: a node that does not lead is evicted."""

import time
from fleet import found, op
from local_network import CONTROL, verdict

directory, _, _ = found()


def by_lead():
    return sorted(
        directory, key=lambda node: (["", *(line for line in node.log().splitlines() if "leading the dir" in line)])[-1]
    )


began = time.monotonic()
code = op("node", "evict", "--host", by_lead()[0 if CONTROL else -1].name, "--yes").code
took = time.monotonic() - began
op("network", "status")
change = op("network", "set", "--retention", "15d").code
verdict(
    not code and not change and took < 5, f"evict exited {code} after {took:.1f} s; the next change exited {change}"
)
