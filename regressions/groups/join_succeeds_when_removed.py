"""`group join --wait` does not exit 0, "in force", for a group that the worker has been removed from. Promise: G3. Control: no removal."""

from local_network import CONTROL, Worker, up, verdict
from teams import change, sync, team

up()
stranger, worker = Worker(), Worker()
change(stranger, "create", "team", worker.address)
sync(worker)
if not CONTROL:
    change(stranger, "remove", "team", worker.address)
joined = worker("group", "join", "team", "--wait")
is_in = worker.address in team(stranger)["members"]
verdict((joined.code == 0) == is_in, f"exit {joined.code} {joined.out.strip()}; a member: {is_in}")
