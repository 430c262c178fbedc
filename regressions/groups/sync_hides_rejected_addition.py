"""`sync` does not exit 0 when it finds that a queued addition will never be made. Promise: W1. Control: its author is still an admin."""

from local_network import CONTROL, Worker, group, up, verdict
from teams import change, sync, team

up()
founder, second, newcomer = Worker(), Worker(), Worker()
group("team", founder, [second])
change(founder, "admin", "add", "team", second.address)
sync(second)
second("group", "add", "team", newcomer.address, "--timeout", 0).must()
if not CONTROL:
    change(founder, "admin", "remove", "team", second.address)
synced = second("sync")
is_in = newcomer.address in team(second)["members"]
verdict((synced.code == 0) == is_in and second("sync").code == 0, f"sync exits {synced.code}; added: {is_in}")
