"""A follower in 60 groups has new mail within 90 s of the end of a swarm's second short outage.

Promises: B2, L4. The swarm is killed for 20 s, twice, with 15 s of service between. Control: only one outage.
"""

import time

from link_tools import Follower, groups, load, network
from local_network import CONTROL, Worker, need, run, verdict

GROUPS, LIMIT, PATIENCE = 60, 90, 130

members = network()["storage"]
poster, reader = Worker(), Worker()
names = groups(poster, reader, GROUPS)
follower = Follower(reader)


def delays(label: str, patience: float) -> list[float]:
    """From the moment of the call to the follower's line: its own mailbox first, then twelve groups."""
    began, texts = time.monotonic(), {to: f"{label} {to}" for to in [reader.address, *names[::5]]}
    for to, text in texts.items():
        need(poster.send(to, text), "a send was not saved")
    follower.wait(list(texts.values()), began + patience - time.monotonic())
    return [follower.at.get(text, time.monotonic()) - began for text in texts.values()]


need(max(delays("before", 20)) < 20, "the follower never worked")
for _outage in range(1 if CONTROL else 2):
    time.sleep(15)
    for member in members:
        member.stop()
    time.sleep(20)
    for member in members:
        member.start()
    run("node", "ready", *(member.name for member in members), "--wait", "40s").must()
own, *posts = took = delays("after", PATIENCE)
need(follower.process.poll() is None, "the follower ended")
late, never = sum(it > LIMIT for it in took), sum(it >= PATIENCE for it in took)
verdict(
    not late,
    f"{late} of {len(took)} saved messages took over {LIMIT} s from the swarm's return, and {never} had not come "
    f"after {PATIENCE} s; own mailbox {own:.1f} s, slowest group {max(posts):.1f} s ({load()})",
)
