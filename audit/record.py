"""What the clients and the operator saw. Times are seconds on one monotonic clock."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path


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
    """A time in which something held throughout: `calm`, `no-quorum`, or a fault's name."""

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
    # Labels that were refused, and then cancelled before anything could try them again.
    withdrawn: list[str] = field(default_factory=list)
    # For each probe, how many storage nodes had written it just after its acknowledgment.
    copies: list[int] = field(default_factory=list)
    # Claims of the docs that were seen to fail on the spot.
    observed: list[Violation] = field(default_factory=list)

    def expect(self, held: bool, rule: str, detail: str) -> None:
        if not held:
            self.observed.append(Violation(rule, detail))

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({"v": 1, **asdict(self)}, indent=0))
