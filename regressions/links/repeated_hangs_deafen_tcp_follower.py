"""L1, L3: after all read guards hang for about 10 s, five times, followers behind a proxy still have mail within 5 s."""

import os
import random
import signal
import time

from link_tools import Follower, groups, load, network, proxy
from local_network import CONTROL, Worker, each, verdict

draw = random.Random(int(os.environ.get("SEED", 3)))
kinds = network()
alice, *readers = each(lambda _: Worker(), range(7), 4)
names = groups(alice, readers[0], 8)
through = proxy()
followers = [Follower(reader, through if number % 2 == 0 else None) for number, reader in enumerate(readers)]
time.sleep(5)
guards = [] if CONTROL else kinds["read"]
end, late, number = time.monotonic() + 85, [], 0
while time.monotonic() < end:
    number += 1
    length = draw.uniform(9, 12)
    for guard in guards:
        guard.process.send_signal(signal.SIGSTOP)
    time.sleep(length)
    for guard in guards:
        guard.process.send_signal(signal.SIGCONT)
    text = f"text {number}"
    for to, what in [(reader.address, text) for reader in readers] + [(names[-1], "post " + text)]:
        alice("send", to, what, "--timeout", 0).must()
    alice("sync", "--timeout", 10).must()
    saved, due = time.monotonic(), [(follower, text) for follower in followers] + [(followers[0], "post " + text)]
    for follower, what in due:
        follower.wait([what], saved + 25 - time.monotonic())
    took = [round(follower.at.get(what, saved + 99) - saved, 1) for follower, what in due]
    print(f"after {length:.0f} s:", took, load(), flush=True)
    late += [seconds for seconds in took if seconds > 5]
    time.sleep(draw.uniform(0, 5))
verdict(not late, f"{number} outages; waits over 5 s: {late}")
