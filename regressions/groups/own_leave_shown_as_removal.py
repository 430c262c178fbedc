"""An admin who leaves from one device has left on the other too, and is not told that they were removed. Promises: G21, G2.

The second device is following. Control: the leaver is an ordinary member.
"""

import subprocess
import time

from local_network import CONTROL, Worker, group, spawn, up, verdict
from teams import change, events, sync, team

up()
founder, leaver = Worker(), Worker()
group("team", founder, [leaver])
if not CONTROL:
    change(founder, "admin", "add", "team", leaver.address)
second = leaver.restored()
sync(leaver, second)
following = spawn("--home", second.home, "fetch", "--follow", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(3)
change(leaver, "leave", "team")
time.sleep(4)
sync(founder)
following.terminate()
following.wait()
sync(second, second, leaver)
states, is_told = [team(device)["state"] for device in (leaver, second)], ("you_were_removed", []) in events(second)
verdict(
    states == ["left", "left"] and not is_told,
    f'the two devices say {states}; the log says "you were removed": {is_told}',
)
