"""The five seconds, for somebody who follows far more mailboxes than most."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext

from check import IDLE_SECONDS
from followers import expect_promptly, following
from ledger import Person, Town
from outages import GUARD, MEMBER, MIDDLE, paused
from scenes import at_once

# Each follower is in the first so many. The last is the limit.
GROUP_COUNTS = (60, 130, 250)
POSTERS = 6
# Few enough that they are all saved before the fault has been got over.
POSTS_IN_A_FAULT = 2 * POSTERS


def follower_of_many_groups(town: Town, draw: random.Random) -> None:
    fleet, names = town.fleet, [f"g{number}" for number in range(max(GROUP_COUNTS))]
    admins = town.people(" ".join(f"admin{number}" for number in range(POSTERS)))
    readers = town.people(" ".join(f"in{count}" for count in GROUP_COUNTS))
    for reader in readers:
        for admin in admins:
            reader.know(admin)

    def admin_of(group: str) -> Person:
        return admins[names.index(group) % POSTERS]

    def found(admin: Person) -> None:
        for place, group in enumerate(names):
            if admin_of(group) is admin:
                members = [
                    r for r, count in zip(readers, GROUP_COUNTS, strict=True) if place < count
                ]
                admin.must("group", "create", group, *(m.address for m in members), "--timeout", 0)
                for member in members:
                    member.boxes.add(group)
        admin.flush()

    def post(when: str, groups: list[str], fault: AbstractContextManager[None]) -> None:
        with fault:
            letters = list(pool.map(lambda group: admin_of(group).deliver(group), groups))
            letters += [admins[0].deliver(reader) for reader in readers]
            expect_promptly(readers, letters, when)

    with ThreadPoolExecutor(POSTERS) as pool:
        list(pool.map(found, admins))
        at_once(*(reader.flush for reader in readers))
        with following(readers):
            time.sleep(2)
            post("a post to every group", draw.sample(names, len(names)), nullcontext())
            time.sleep(IDLE_SECONDS + draw.uniform(5, 15))
            for role, gauge in (("read", GUARD), ("middle", MIDDLE), ("storage", MEMBER)):
                nodes = fleet.of(role) or fleet.relays(role)
                gauges = {node: node.gauges()[gauge] for node in nodes}
                node = max(gauges, key=gauges.__getitem__)
                post(f"a {role} node paused", draw.sample(names, POSTS_IN_A_FAULT), paused([node]))
                fleet.settle()
                time.sleep(draw.uniform(10, 15))
            post("every group again", draw.sample(names, len(names)), nullcontext())
    at_once(*(reader.catch_up for reader in readers))


STORIES = [follower_of_many_groups]
