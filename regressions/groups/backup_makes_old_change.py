"""A restored backup asks before it makes a change that it had queued. Promise: G9 (K17). Control: nothing was queued."""

import shutil

from local_network import CONTROL, Worker, group, up, verdict
from teams import team

up()
admin, member, late, backup = (Worker() for _ in range(4))
group("team", admin, [member])
if not CONTROL:
    admin("group", "add", "team", late.address, "--timeout", 0).must()
shutil.rmtree(backup.home)
shutil.copytree(admin.home, backup.home)
code, found = backup("sync").code, team(backup)
verdict(
    late.address not in found["members"] and code == (0 if CONTROL else 3), f"sync exits {code}: {found['questions']}"
)
