"""`group join --wait` does not exit 0 for a group that has been closed. Promise: G3. Control: it is not closed."""

from local_network import CONTROL, Worker, up, verdict
from teams import change, sync

up()
stranger, worker = Worker(), Worker()
change(stranger, "create", "team", worker.address)
sync(worker)
if not CONTROL:
    change(stranger, "leave", "team", "--close")
joined = worker("group", "join", "team", "--wait")
verdict((joined.code == 0) == CONTROL, f"exit {joined.code} {joined.out.strip()}")
