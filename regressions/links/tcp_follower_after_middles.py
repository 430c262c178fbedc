"""Followers over TCP, in a few groups, have new mail within 15 s of the end of one 15 s outage of the middles.

Promise: L3. Six followers use an HTTP proxy, and are in 2 to 10 groups. Control: no proxy, so the links are QUIC.
"""

import time

from link_tools import Follower, groups, load, network, proxy
from local_network import CONTROL, Worker, each, need, run, verdict

COUNTS, LIMIT, PATIENCE = (2, 4, 6, 7, 8, 10), 15, 100

middles, env = network()["middle"], None if CONTROL else proxy()


def join(count: int) -> tuple[Worker, Worker, Follower]:
    friend, reader = Worker(), Worker()
    groups(friend, reader, count)
    follower = Follower(reader, env)
    need(friend.send(reader.address, "before") and follower.wait(["before"], 15), "a follower never worked")
    return friend, reader, follower


workers = each(join, COUNTS)
time.sleep(6)
for middle in middles:
    middle.stop()
time.sleep(15)
for middle in middles:
    middle.start()
run("node", "ready", *(middle.name for middle in middles), "--wait", "40s").must()
back = time.monotonic()
need(all(each(lambda it: it[0].send(it[1].address, "after", 5), workers)), "a send was not saved")
for _, _, follower in workers:
    follower.wait(["after"], back + PATIENCE - time.monotonic())
took = [follower.at.get("after", time.monotonic()) - back for _, _, follower in workers]
verdict(
    max(took) <= LIMIT, f"mail came {', '.join(f'{it:.0f}' for it in took)} s after the middles were ready ({load()})"
)
