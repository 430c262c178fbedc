"""The eviction of the directory's leader is cut short, once the other two have stopped hearing it. `ok-to-stop` must let neither of them stop.
Promise: that it keeps the directory's majority. Control: no eviction has begun, and both may."""

from fleet import found, op
from local_network import CONTROL, each, need, verdict

directory, _, _ = found()
*others, leader = sorted(
    directory, key=lambda node: (["", *(line for line in node.log().splitlines() if "leading the dir" in line)])[-1]
)
if not CONTROL:
    need(op("node", "evict", "--host", leader.name, "--yes", "--timeout", "500ms").code, "the eviction was not cut")
codes = each(lambda node: op("node", "ok-to-stop", "--host", node.name).code, others)
verdict(codes == [0, 0] if CONTROL else all(codes), f"ok-to-stop exits with {codes}")
