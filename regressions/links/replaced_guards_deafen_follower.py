"""N1123, L1: followers have mail within 5 s while the read guards are replaced, as the runbook for overload says.

Control: the new guards are admitted, and none is retired. $PAUSE is the time between the two steps.
"""

import itertools
import os
import sys
import threading
import time
from pathlib import Path

from link_tools import Follower, load, proxy
from local_network import CONTROL, Worker, each, need, verdict

sys.path.insert(0, str(Path(__file__).parents[1] / "operator"))
from fleet import Machine, found, numbers, op, run, say  # noqa: E402

PAUSE, RETIRED = float(os.environ.get("PAUSE", 0)), int(os.environ.get("RETIRED", 3))

_, relays, _ = found(relays=int(os.environ.get("RELAYS", 9)))
alice, *readers = each(lambda _: Worker(), range(9), 4)
through = proxy()
followers = [Follower(reader, through if number >= 6 else None) for number, reader in enumerate(readers)]
time.sleep(float(os.environ.get("CALM", 12)))
saved, done = {}, threading.Event()


def flow() -> None:
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        if alice.send(readers[number % 8].address, f"text {number}"):
            saved[number] = time.monotonic()


sending = threading.Thread(target=flow)
sending.start()
duties = {line["host"]: line["duty"] for line in run("node", "list", "--json").must().lines("node")}
old = [relay for relay in relays if duties[relay.name] == "read"]
new = [Machine(f"new{number}", "relay") for number in range(len(old) + 1)]
middle = Machine("middle", "relay")
middle.start()
op("network", "admit", "--duty", "middle", middle.folder).must()
time.sleep(float(os.environ.get("GAP", 1.5)))
each(Machine.start, new)
op("network", "admit", "--duty", "read", *(machine.folder for machine in new)).must()
time.sleep(PAUSE)
if not CONTROL:
    op("node", "retire", *(numbers()[relay.name] for relay in old[:RETIRED])).must()
retired = time.monotonic()
time.sleep(12)
done.set()
sending.join()
need(len(saved) > 40, "too little was saved")
worst = []
for place, follower in enumerate(followers):
    own = {f"text {number}": at for number, at in saved.items() if number % 8 == place}
    follower.wait(list(own), 30)
    wait, at = max((follower.at.get(text, at + 99) - at, at) for text, at in own.items())
    say(place, f"waited {wait:.1f} s from {at - retired:.1f}")
    worst.append(round(wait, 1))
verdict(max(worst) <= 5, f"longest waits by QUIC {worst[:6]} s, behind a proxy {worst[6:]} s ({load()})")
