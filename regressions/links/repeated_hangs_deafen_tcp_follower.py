"""L1, L3: after all read guards hang for about 10 s, five times, followers behind a proxy still have mail within 5 s. No control yet."""

import os
import random
import signal
import time

from link_tools import Follower, groups, load, network, proxy
from local_network import ROOT, Worker, each, need, run, verdict

draw = random.Random(int(os.environ.get("SEED", 3)))
kinds = network()
alice, *readers = each(lambda _: Worker(), range(7), 4)
names = groups(alice, readers[0], 8)
through = proxy()
followers = [Follower(reader, through if number % 2 == 0 else None) for number, reader in enumerate(readers)]
time.sleep(5)
SETS = [
    ("storage",),
    ("middle",),
    ("read",),
    ("storage", "read"),
    ("middle", "read"),
    ("storage", "middle"),
    ("storage", "middle", "read", "send"),
]
end, late, number = time.monotonic() + 85, [], 0
while time.monotonic() < end:
    number += 1
    duties, hang, length = ("read",), True, draw.uniform(9, 12)
    nodes = [
        node for duty in duties for node in (kinds[duty][: draw.choice((3, 5))] if duty == "storage" else kinds[duty])
    ]
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP) if hang else node.stop()
    time.sleep(length)
    for node in nodes:
        node.process.send_signal(signal.SIGCONT) if hang else node.start()
    text = f"text {number}"
    for to, what in [(reader.address, text) for reader in readers] + [(names[-1], "post " + text)]:
        alice("send", to, what, "--timeout", 0).must()
    if not any(alice("sync", "--timeout", 10).code == 0 for _ in range(2)):
        print(
            duties,
            hang,
            length,
            len(nodes),
            [n.name for v in kinds.values() for n in v if not n.running()],
            alice("sync", "--timeout", 2).err,
            alice("outbox").out[-500:],
            run("network", "status").out,
            *[open(ROOT / f"{n.folder.name}.log").read()[-500:] for n in nodes],
            sep="\n",
        )
        need(False, "the texts were not saved")
    saved, due = time.monotonic(), [(follower, text) for follower in followers] + [(followers[0], "post " + text)]
    for follower, what in due:
        follower.wait([what], saved + 25 - time.monotonic())
    took = [round(follower.at.get(what, saved + 99) - saved, 1) for follower, what in due]
    print(duties, "hung" if hang else "killed", f"{length:.0f} s:", took, load(), flush=True)
    late += [seconds for seconds in took if seconds > 5]
    time.sleep(draw.uniform(0, 5))
verdict(not late, f"{number} outages; waits over 5 s: {late}")
