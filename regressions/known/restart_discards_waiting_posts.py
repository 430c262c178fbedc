"""A member returns after `accept-loss` with the only copies of some posts, which wait for their groups' records. It is switched off again.
The records come back, and it starts just over half a retention after the loss. The posts have not expired, and their records are in force,
so it must hand them over (M5, B6; docs/protocol/custody.md). Their authors never return.

--control: the member does not run in between. It returns at the same time.
"""

import shutil
import signal
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, group, need, verdict, within
from rig import Machine, admit, found, op, run, say, settle

RETENTION = 280
_, _, (away, *burnt) = found()
op("network", "set", "--retention", f"{RETENTION}s", "--yes").must()
pairs = each(lambda _: (Worker(), Worker()), range(3), 3)
each(lambda pair: group("team", pair[0], [pair[1]]), pairs, 3)
need(all(author.send("team", "post") for author, _ in pairs), "a post was not saved")
saved, number = time.monotonic(), away.number()
wait_for_all_copies([away, *burnt])
each(lambda one: one.stop(signal.SIGKILL), [away, *burnt])
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
accepted = time.monotonic()
settle().must()
if not CONTROL:
    away.start()
    need(within(60, lambda: list(away.data.glob("set-aside/*/handed-over-in-part"))), "no post waits")
    time.sleep(20)
    away.stop()
for _ in range(3):
    each(lambda pair: pair[1]("sync"), pairs)
time.sleep(accepted + RETENTION / 2 + 45 - time.monotonic())
away.start()
within(40, lambda: all(each(lambda pair: pair[1]("sync") and "post" in pair[1].fetch(), pairs)))
say(f"the posts are {time.monotonic() - saved:.0f} s old")
logs = list(away.data.glob("set-aside/*"))
is_marked = bool(logs) and all((log / "handed-over").exists() for log in logs)
lost = sum("post" not in reader.shown for _, reader in pairs)
verdict(not lost, f"{lost} of {len(pairs)} saved posts never came; all logs are marked handed-over: {is_marked}")
