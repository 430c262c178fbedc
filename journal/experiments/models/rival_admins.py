"""Every short story in which a swarm loses some changes to a group, and admins who missed them make others.

Prints what each rule for joining the two lines makes of them. See ../group-merge.md.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

PEOPLE = "ABCmx"  # Three admins, the longest serving first; a member; an outsider.
OUT, MEMBER, ADMIN = range(3)
Ranks = dict[str, int]
START: Ranks = {"A": ADMIN, "B": ADMIN, "C": ADMIN, "m": MEMBER, "x": OUT}


class Event(NamedTuple):
    by: str
    person: str
    rank: int
    ends: bool


Line = tuple[Event, ...]


def lines(ranks: Ranks, length: int) -> Iterator[Line]:
    for by in (one for one in PEOPLE if ranks[one] == ADMIN and length):
        for person in PEOPLE.replace(by, ""):
            for rank in {OUT: [MEMBER], MEMBER: [OUT, ADMIN], ADMIN: [OUT, MEMBER]}[
                ranks[person]
            ]:
                event = Event(by, person, rank, rank < ranks[person])
                yield (event,)
                yield from (
                    (event, *rest) for rest in lines(ranks | {person: rank}, length - 1)
                )


def union(*both: Line) -> Ranks:
    """Where both lines speak of a person, the lower rank wins."""
    last = [{event.person: event.rank for event in line} for line in both]
    return {
        one: min((ranks[one] for ranks in last if one in ranks), default=START[one])
        for one in PEOPLE
    }


def authorized(line: Line, other: Line) -> Line:
    """Without the events of admins whom the other line had put out, nor of those whom they appointed."""
    admins, kept = {one for one, rank in union(other).items() if rank == ADMIN}, []
    former = {event.person for event in other if event.ends} - admins
    for event in line:
        if event.by in admins:
            kept.append(event)
            admins |= {event.person} - former if event.rank == ADMIN else set()
    return tuple(kept)


def unanswered(line: Line, other: Line, wins: Callable[[Event], bool]) -> Line:
    answers = {(event.person, event.by) for event in other if event.ends}
    return tuple(
        event
        for event in line
        if not event.ends or event[:2] not in answers or wins(event)
    )


def duel(wins: Callable[[Event], bool]) -> Callable[[Line, Line], Ranks]:
    return lambda lost, fork: union(
        unanswered(lost, fork, wins), unanswered(fork, lost, wins)
    )


RULES: dict[str, Callable[[Line, Line], Ranks]] = {
    "every removal wins": union,
    "mutual removals cancel": duel(lambda _: False),
    "the longer serving wins": duel(lambda event: event.by < event.person),
    "each line voids the other's ousted": lambda lost, fork: union(
        authorized(lost, fork), authorized(fork, lost)
    ),
    "the swarm's line judges the lost": lambda lost, fork: union(
        authorized(lost, fork), fork
    ),
    "the lost line judges the swarm's": lambda lost, fork: union(
        lost, authorized(fork, lost)
    ),
}

every = list(lines(START, 2))
print(len(every) ** 2, "stories")
for name, rule in RULES.items():
    harm: Counter[str] = Counter()
    for lost in every:
        before = union(lost)
        for fork in every:
            after, sound = rule(lost, fork), authorized(fork, lost)
            earned = union(lost, sound)
            harm["no admin"] += ADMIN not in after.values()
            harm["lost removal undone"] += any(
                one.ends and after[one.person] > before[one.person] for one in lost
            )
            harm["ousted admin has a say"] += after != rule(lost, sound)
            harm["sound admin put out"] += any(
                earned[one] == ADMIN > after[one] for one in PEOPLE
            )
    print(name, dict(harm))
