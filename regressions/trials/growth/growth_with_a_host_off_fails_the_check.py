#!/usr/bin/env python3
"""Six hosts go from one storage node each to four, and one host loses power while shards move. Every swarm has five running members.

Once the moves have ended, `check` must pass, and `swarm list` must count the shards that the first swarm really has.

Promises: O5, and placement.md, "A move", step 3. Control: the host loses power after the moves.
"""

from growth_kit import found, join, machines, power_off, swarms

import time

from local_network import CONTROL, Worker, each, need, run, verdict, within

_, _, old = found(storage=6, expect=120)
new = join(machines("s", "storage", range(7, 25), hosts=[member.host for member in old]))


def held():
    return len({path.parent for path in old[1].data.glob("groups/*/*.segment")})


need(within(120, lambda: held() <= (60 if CONTROL else 230)), "the shards did not move")
time.sleep(5 * CONTROL)
power_off([member for member in old + new if member.host == old[0].host])
need(within(150, lambda: held() <= 60), "the moves did not end")
time.sleep(10)
workers = each(lambda _: Worker(), range(20))
need(all(each(lambda one: one.send(one.address, "hello") and one.fetch() == ["hello"], workers)), "mail did not flow")
checks, listed = [run("check") for _ in range(3)], swarms()[0]["shards"]
moving = [line for line in run("network", "status").out.splitlines() if "moving" in line]
verdict(
    listed == held() and not any(check.code for check in checks),
    f"mail flows; `check` exited with {[check.code for check in checks]}; the first swarm has {held()} shards, and is listed with {listed}; "
    f"{' '.join(moving)} {' '.join(line for check in checks[:1] for line in check.out.splitlines() if line.startswith('!'))}",
)
