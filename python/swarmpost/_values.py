"""The program's JSON lines, as types. Times are milliseconds since 1970."""

import secrets
from dataclasses import KW_ONLY, dataclass, field, fields
from os import PathLike
from typing import TYPE_CHECKING, Any, Literal, TypeVar

Line = dict[str, Any]
if TYPE_CHECKING:
    from _typeshed import DataclassInstance

StrPath = str | PathLike[str]
State = Literal["received", "queued", "unknown", "refused", "saved", "cancelled", "failed"]


def new_id() -> str:
    return secrets.token_hex(16)


@dataclass(frozen=True)
class Draft:
    """A message for `send_many`. It has its ID from the start, so the same draft can be sent again."""

    to: str
    text: str = ""
    _: KW_ONLY
    file: StrPath | None = None
    voice: StrPath | None = None
    id: str = field(default_factory=new_id)
    urgent: bool = False
    reply: int | None = None


@dataclass(frozen=True)
class Batch:
    queued: int
    saved: int
    bad: dict[int, str]
    """Why each draft that was not queued was not, by its index."""


@dataclass(frozen=True)
class File:
    name: str
    """The sender's word: never use it as a path."""
    bytes: int
    state: Literal["here", "fetching", "waiting", "lost", "deleted"]
    reason: str | None
    expires_at: int | None


@dataclass(frozen=True)
class Revised:
    id: str
    """As it was first sent."""
    row: int | None


@dataclass(frozen=True)
class Quote:
    row: int | None
    """`None` if that message is not on this device."""
    id: str
    text: str
    superseded: bool
    withdrawn: bool


@dataclass(frozen=True)
class Message:
    row: int
    id: str
    kind: Literal["message", "correction", "withdrawal", "timer", "receipt"]
    sender: str
    sender_name: str | None
    doubt: Literal["revoked", "signed_out", "unchecked"] | None
    to: str | None
    group: str | None
    request: bool
    """Whether it is from a stranger."""
    text: str
    urgent: bool
    superseded: bool
    """Whether its words no longer stand. A roll call's order keeps its `text`, and any other message loses it."""
    withdrawn: bool
    former_text: str | None
    revised_by: int | None
    revises: Revised | None
    """For a correction or a withdrawal, the message of this sender's that it changes."""
    reply_to: Quote | None
    written_at: int
    disappears_after: int | None
    state: State
    receipt: Literal["delivered", "acknowledged", "expired"] | None
    may_acknowledge: bool
    may_resend: bool
    resend: State | None
    reason: str | None
    file: File | None


@dataclass(frozen=True)
class Received(Message):
    token: str
    """Give it as `after` to go on from this message."""
    path: str | None
    """Where its file was written."""
    preview: bool
    """Its file is held or lost. If `Client.save` gets the file, the same `row` comes again, whole."""


@dataclass(frozen=True)
class Group:
    name: str
    key: str
    state: Literal["active", "invited", "left", "removed", "closed"]
    admins: list[str]
    posters: list[str]
    you_are_admin: bool
    announce: bool
    may_post: bool
    member_count: int
    changes_waiting: int
    leave_waits: bool
    """Whether a leave is still on this device, so that `state` is not yet in force."""
    questions: list[str]
    waiting: str | None
    """Why posts cannot go for now."""


@dataclass(frozen=True)
class Member:
    address: str
    name: str | None
    admin: bool
    poster: bool


@dataclass(frozen=True)
class GroupChange:
    in_force: bool
    unsent: int
    uninvited: list[str]
    """The addresses whose invitation is not saved."""


@dataclass(frozen=True)
class GroupEvent:
    event: str
    by: str | None
    people: list[str]
    others: int
    text: str
    at: int


@dataclass(frozen=True)
class Answer:
    needs_help: bool
    note: str
    position: dict[str, float] | None
    outdated: bool
    """Whether the order has been corrected since."""
    state: Literal["waiting", "queued", "refused", "saved", "withheld"]


@dataclass(frozen=True)
class RollCall:
    number: int
    group: str | None
    sender: str
    sender_name: str | None
    yours: bool
    called_at: int
    text: str | None
    """The words in force, unless they have been deleted."""
    row: int | None
    file: File | None
    """The voice note of a spoken order, which is that of the message at `row`."""
    state: State | None
    corrected_at: int | None
    closed: bool
    replaced_by: int | None
    ended: bool
    """Whether you are out of its group, so that its order no longer stands for you."""
    open: bool
    """Whether it waits for your answer."""
    answer: Answer | None
    in_need: int


@dataclass(frozen=True)
class OrderVersion:
    number: int
    issued_at: int
    text: str | None
    held_by: int


@dataclass(frozen=True)
class BoardEntry:
    state: Literal["needs_help", "unreachable", "silent", "has_it", "safe"]
    address: str | None
    name: str | None
    staff_id: str | None
    office: str | None
    version: int | None
    answered_version: int | None
    answered_at: int | None
    note: str
    position: dict[str, float] | None
    member: bool
    disputed: bool
    revoked: bool
    signed_out: bool


@dataclass(frozen=True)
class Board:
    call: RollCall
    as_of: int | None
    """When this device last had every answer that was saved."""
    versions: list[OrderVersion]
    counts: dict[str, int]
    """By `BoardEntry.state`."""
    people: list[BoardEntry]
    incomplete: bool
    """Whether answers or people may be missing."""
    gaps: list[str]
    """Why."""
    mailbox_was_full: bool
    partial: bool
    left_out: int
    unknown_left_out: int


Value = TypeVar("Value", bound="DataclassInstance")


def typed(kind: type[Value], line: Line) -> Value:
    """Leaves out the fields that `kind` lacks, since the program may add some."""
    if issubclass(kind, Message):
        file = line["file"] and typed(File, line["file"])
        revises = line["revises"] and typed(Revised, line["revises"])
        reply_to = line["reply_to"] and typed(Quote, line["reply_to"])
        sender = {"sender": line["from"], "sender_name": line["from_name"]}
        line = {"kind": "message"} | line | sender | {"file": file, "revises": revises, "reply_to": reply_to}
    if issubclass(kind, RollCall):
        answer = line["answer"] and typed(Answer, line["answer"])
        line = line | {"sender": line["from"], "sender_name": line["from_name"], "answer": answer}
        line |= {"file": line["file"] and typed(File, line["file"])}
    return kind(**{one.name: line[one.name] for one in fields(kind)})
