"""N1121: when a swarm's outage ends, followers have mail within 5 s, also while two of three middles are bad.

$HOW is `cut` (they cannot dial storage), `KILL` or `STOP`, and $BAD how many. Control: the middles are sound.
"""

import os
import signal
import sys
import time
from pathlib import Path

from link_tools import Follower, load, network
from local_network import CONTROL, Worker, each, verdict

sys.path.insert(0, str(Path(__file__).parents[1] / "operator"))
import firewall  # noqa: E402

HOW, BAD = os.environ.get("HOW", "cut"), 0 if CONTROL else int(os.environ.get("BAD", 2))

kinds = network()
alice, *readers = each(lambda _: Worker(), range(17), 4)
followers = [Follower(reader) for reader in readers]
for node in kinds["storage"] + kinds["middle"]:
    node.address = node.card["address"]
for member in kinds["storage"] if HOW == "cut" else []:
    firewall.restart_barred(member, kinds["middle"][:BAD])
for middle in kinds["middle"][:BAD]:
    if HOW == "cut":
        firewall.restart_barred(middle, kinds["storage"])
    else:
        middle.process.send_signal(getattr(signal, "SIG" + HOW))
time.sleep(6)
late = []
for number, outage in enumerate([0, 40, 42]):
    text, members = f"text {number}", kinds["storage"][:3] if outage else []
    each(lambda member: member.stop(), members)
    for reader in readers:
        alice("send", reader.address, text, "--timeout", 0).must()
    time.sleep(outage)
    each(lambda member: member.start(), members)
    back = time.monotonic()
    time.sleep(float(os.environ.get("SETTLE", 2)))
    alice("sync", "--timeout", 40).must()
    saved = time.monotonic()
    for follower in followers:
        follower.wait([text], saved + 40 - time.monotonic())
    took = sorted(round(follower.at.get(text, saved + 99) - saved, 1) for follower in followers)
    print(f"outage of {outage} s, saved {saved - back:.1f} s after it:", took, load(), flush=True)
    late += [seconds for seconds in took if seconds > 5]
verdict(not late, f"{BAD} middles {HOW}; waits over 5 s: {late}")
