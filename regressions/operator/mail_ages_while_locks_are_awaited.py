"""One swarm burns while the other has three members down, and its loss is accepted. It saves mail, but refuses every fetch until
the other returns. Time in which nobody can fetch must not count against that mail (B1, C4, N2104). 40 s stand in for 14 days.

--control: three members of the burnt swarm are paused for that time, so the outage is worse.
"""

import shutil
import signal
import time

from fleet import Machine, found, numbers, run, settle
from local_network import CONTROL, Worker, each, need, verdict, within

_, _, storage = found(storage=10, settings=("--expect-nodes", 10, "--retention", "40s"))
pairs, number = each(lambda _: (Worker(), Worker()), range(8)), numbers()
swarms = run("swarm", "list", "--json").must().lines("swarm")
ids = [[one if isinstance(one, int) else one["node"] for one in swarm["members"]] for swarm in swarms]
down, burnt = ([one for one in storage if int(number[one.name][1:]) in some] for some in ids)
each(Machine.stop, down[:3] + burnt)
for one in burnt:
    shutil.rmtree(one.folder / "data")
    one.start()
need(
    within(90, lambda: not run("network", "accept-loss", f"swarm{swarms[1]['swarm']}", "--yes").code),
    "no loss was accepted",
)
time.sleep(5)
sent = each(lambda pair: pair[0].send(pair[1].address, "saved", 5), pairs)
pairs = [pair for pair, saved in zip(pairs, sent, strict=False) if saved]
need(pairs, "nothing was saved")
each(lambda one: one.process.send_signal(signal.SIGSTOP), burnt[:3] if CONTROL else [])
ends, codes = time.monotonic() + 50, set()
while time.monotonic() < ends:
    codes |= set(each(lambda pair: pair[1]("fetch", "--timeout", 5).code, pairs))
need(codes == {5}, f"fetches exited {codes}")
each(lambda one: one.process.send_signal(signal.SIGCONT), burnt)
each(Machine.start, down[:3])
within(25, lambda: all(each(lambda pair: pair[0]("sync", "--timeout", 3) and pair[1].fetch(5), pairs)))
settle().must()
lost = sum("saved" not in reader.fetch() for _, reader in pairs)
verdict(not lost, f"{lost} of {len(pairs)} readers, who polled throughout, never got their saved text")
