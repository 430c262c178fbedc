"""What the clients and the operator saw. Times are seconds on one monotonic clock."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path

ORIGIN = time.monotonic()


def now() -> float:
    return time.monotonic() - ORIGIN


@dataclass(frozen=True)
class Send:
    """One run of `send --wait --id`. `to` is a worker's name or a group's."""

    device: str
    sender: str
    to: str
    label: str
    digest: str
    began: float
    ended: float
    code: int
    state: str
    said: str


@dataclass(frozen=True)
class Shown:
    """One message that `fetch` printed."""

    device: str
    mailbox: str
    sender: str
    label: str
    digest: str
    row: int
    at: float


@dataclass(frozen=True)
class Fetch:
    """One run of `fetch`, and the mailboxes that its device was entitled to read."""

    device: str
    mailboxes: tuple[str, ...]
    began: float
    ended: float
    code: int
    follow: bool = False
    killed: bool = False


@dataclass(frozen=True)
class Spell:
    """A time in which something held throughout. `kind` is an episode's name, or one of these.

    calm       nothing is wrong
    served     something is, but every swarm has a quorum and every worker a path to it
    quorum     members have just crashed, and the rest are a majority
    no-spare   one more would be too many
    no-quorum  no three members of a swarm reach each other
    no-room    most members' disks are full
    one-relay  all other relays are dead
    """

    kind: str
    began: float
    ended: float


@dataclass(frozen=True)
class Removal:
    """The admin's `group remove --wait` of this device's owner has returned."""

    device: str
    group: str
    at: float


@dataclass(frozen=True)
class Answer:
    """One run of an operator's command. Only `network status` gives a verdict."""

    command: str
    began: float
    ended: float
    code: int
    verdict: str
    output: str


@dataclass(frozen=True)
class Queue:
    """Mail from one sender, in the order written, that this device must end up showing."""

    device: str
    labels: tuple[str, ...]


@dataclass(frozen=True)
class Repair:
    """A store was damaged and repaired while its outbox held `labels` for `reader`."""

    reader: str
    labels: tuple[str, ...]
    harm: str
    outbox_spared: bool = False
    # How many of them the worker was told that they may have to write again.
    admitted: int = 0
    # The digests, in order, of the mail that it had received, and of what it holds afterwards.
    received: tuple[str, ...] = ()
    held: tuple[str, ...] = ()
    # How many of those it showed again, and how many `repair` said were lost.
    repeats: int = 0
    repeats_allowed: int = 0
    doctor_complained: bool = True
    rebuilt: bool = True
    key_kept: bool = True
    # Of `repair`, and then of `sync` and `doctor`.
    codes: tuple[int, ...] = ()
    output: str = ""


@dataclass(frozen=True)
class Ban:
    """A time in which a device may neither save nor receive mail. `rule` says why."""

    rule: str
    device: str
    began: float
    ended: float


@dataclass(frozen=True)
class Lockout:
    """A command run with a revoked invite, and whether the message was in `outbox` after it."""

    command: str
    code: int
    said: str
    kept: bool


@dataclass(frozen=True)
class Unwanted:
    """Mail that a device must never show. `rule` says why."""

    rule: str
    device: str
    label: str


@dataclass(frozen=True)
class Tally:
    """What readers must end up with, and what they have, where a label cannot name it."""

    rule: str
    owed: tuple[str, ...]
    held: tuple[str, ...]


@dataclass(frozen=True)
class Detour:
    """With both relays of one duty down, a device ran `send --wait` or waited for saved mail."""

    device: str
    task: str
    guard_duty: str
    duty_down: str
    succeeded: bool


@dataclass(frozen=True)
class Violation:
    rule: str
    detail: str


@dataclass
class Record:
    sends: list[Send] = field(default_factory=list)
    shown: list[Shown] = field(default_factory=list)
    fetches: list[Fetch] = field(default_factory=list)
    spells: list[Spell] = field(default_factory=list)
    removals: list[Removal] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    queues: list[Queue] = field(default_factory=list)
    repairs: list[Repair] = field(default_factory=list)
    bans: list[Ban] = field(default_factory=list)
    lockouts: list[Lockout] = field(default_factory=list)
    detours: list[Detour] = field(default_factory=list)
    unwanted: list[Unwanted] = field(default_factory=list)
    tallies: list[Tally] = field(default_factory=list)
    # For each watch, how many packets workers sent to anything but a relay.
    strays: list[int] = field(default_factory=list)
    # For each `drop`, the messages dropped and the number that a new device was told had expired.
    drops: list[tuple[int, int]] = field(default_factory=list)
    # When a `drop` first covered each file, or text that may be long enough to travel as one.
    dropped_files: dict[str, float] = field(default_factory=dict)
    # Labels that were refused, and then cancelled before anything could try them again.
    withdrawn: list[str] = field(default_factory=list)
    # For each probe, how many storage nodes had written it just after its acknowledgment.
    copies: list[int] = field(default_factory=list)
    # Claims of the docs that were seen to fail on the spot.
    observed: list[Violation] = field(default_factory=list)

    def expect(self, held: bool, rule: str, detail: str) -> None:
        if not held:
            self.observed.append(Violation(rule, detail))

    @contextmanager
    def spell(self, *kinds: str) -> Iterator[None]:
        began = now()
        yield
        self.spells += [Spell(kind, began, now()) for kind in kinds]

    @contextmanager
    def ban(self, rule: str, device: str) -> Iterator[None]:
        began = now()
        yield
        self.bans.append(Ban(rule, device, began, now()))

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({"v": 1, **asdict(self)}, indent=0))
